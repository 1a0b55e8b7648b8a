package dev.bobbin.functions.text;

import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static dev.bobbin.functions.signature.FunctionProperty.NONDETERMINISTIC;

import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BatchFunction;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.signature.Declarations;
import io.airlift.slice.Murmur3Hash128;
import io.airlift.slice.Slice;
import io.airlift.slice.SpookyHashV2;
import io.airlift.slice.XxHash64;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.zip.CRC32;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The encodings and hashes of bytes. */
public final class BinaryFunctions {
    private static final String HASH_SIGNATURE = "(varbinary) -> varbinary";

    private BinaryFunctions() {}

    public static void declareFunctions(Declarations functions) {
        declareEncoder(functions, "hex", HexFormat.of().withUpperCase()::formatHex, _ -> Transcoder.createHexEncoder());
        declareDecoder(functions, "hex", HexFormat.of()::parseHex, _ -> Transcoder.createHexDecoder());
        declareEncoder(functions, "base32", BaseEncoding.base32()::encode, _ -> null);
        declareDecoder(functions, "base32", BaseEncoding.base32()::decode, _ -> null);
        declareEncoder(
                functions, "base64", Base64.getEncoder()::encodeToString, _ -> Transcoder.createBase64Encoder("+/"));
        declareDecoder(functions, "base64", Base64.getDecoder()::decode, _ -> Transcoder.createBase64Decoder("+/"));
        declareEncoder(
                functions,
                "base64url",
                Base64.getUrlEncoder()::encodeToString,
                _ -> Transcoder.createBase64Encoder("-_"));
        declareDecoder(
                functions, "base64url", Base64.getUrlDecoder()::decode, _ -> Transcoder.createBase64Decoder("-_"));
        declareNumbers(functions);
        for (String algorithm : List.of("MD5", "SHA1", "SHA256", "SHA512")) {
            functions
                    .define(Ascii.toLowerCase(algorithm), algorithm + " hash")
                    .addBoundScalar(HASH_SIGNATURE, _ -> createDigest(algorithm));
            functions
                    .define(
                            "hmac_" + Ascii.toLowerCase(algorithm),
                            "HMAC with " + algorithm + " of a message and a key")
                    .addScalar(
                            "(varbinary, varbinary) -> varbinary",
                            (in, out) ->
                                    out.writeBytes(computeHmac("Hmac" + algorithm, in.getBytes(0), in.getBytes(1))));
        }
        functions.define("crc32", "CRC-32 checksum").addScalar("(varbinary) -> bigint", (in, out) -> {
            Slice bytes = in.getSlice(0);
            CRC32 checksum = new CRC32();
            checksum.update(bytes.byteArray(), bytes.byteArrayOffset(), bytes.length());
            out.writeLong(checksum.getValue());
        });
        functions
                .define("xxhash64", "64-bit xxHash")
                .addScalar(
                        HASH_SIGNATURE, (in, out) -> out.writeBytes(Longs.toByteArray(XxHash64.hash(in.getSlice(0)))));
        functions
                .define("murmur3", "128-bit MurmurHash3")
                .addScalar(HASH_SIGNATURE, (in, out) -> out.writeSlice(Murmur3Hash128.hash(in.getSlice(0))));
        functions
                .define("spooky_hash_v2_32", "32-bit SpookyHash V2")
                .addScalar(
                        HASH_SIGNATURE,
                        (in, out) -> out.writeBytes(Ints.toByteArray(SpookyHashV2.hash32(
                                in.getSlice(0), 0, in.getSlice(0).length(), 0))));
        functions
                .define("spooky_hash_v2_64", "64-bit SpookyHash V2")
                .addScalar(
                        HASH_SIGNATURE,
                        (in, out) -> out.writeBytes(Longs.toByteArray(SpookyHashV2.hash64(
                                in.getSlice(0), 0, in.getSlice(0).length(), 0))));
        functions
                .define("uuid", "Random UUID of version 4")
                .mark(NONDETERMINISTIC)
                .addBoundScalar("() -> uuid", call -> {
                    SplittableRandom generator = new SplittableRandom(call.randomSeed());
                    return (_, out) -> {
                        long withVersion = (generator.nextLong() & ~0xF000L) | 0x4000L;
                        long withVariant = generator.nextLong() >>> 2 | Long.MIN_VALUE;
                        out.writeBytes(ByteBuffer.allocate(16)
                                .putLong(withVersion)
                                .putLong(withVariant)
                                .array());
                    };
                });
    }

    private static void declareEncoder(
            Declarations functions,
            String name,
            Function<byte[], String> encoder,
            Function<BoundCall, @Nullable BatchFunction> fastPaths) {
        functions
                .define("to_" + name, "Bytes encoded in " + name)
                .addKernel(
                        "(varbinary) -> varchar",
                        KernelFactory.of((in, out) -> out.writeString(encoder.apply(in.getBytes(0))), fastPaths));
    }

    private static void declareDecoder(
            Declarations functions,
            String name,
            Function<String, byte[]> decoder,
            Function<BoundCall, @Nullable BatchFunction> fastPaths) {
        RowFunction decode = (in, out) -> {
            try {
                out.writeBytes(decoder.apply(in.getString(0)));
            } catch (IllegalArgumentException e) {
                throw createInvalidArgumentError("Invalid %s input: %s", name, e.getMessage());
            }
        };
        functions
                .define("from_" + name, "Bytes decoded from " + name)
                .addKernel("(varchar(x)) -> varbinary", KernelFactory.of(decode, fastPaths))
                .addKernel(HASH_SIGNATURE, KernelFactory.of(decode, fastPaths));
    }

    private static void declareNumbers(Declarations functions) {
        functions
                .define("to_big_endian_32", "Integer as 4 bytes")
                .addScalar(
                        "(integer) -> varbinary", (in, out) -> out.writeBytes(Ints.toByteArray((int) in.getLong(0))));
        functions
                .define("to_big_endian_64", "Integer as 8 bytes")
                .addScalar("(bigint) -> varbinary", (in, out) -> out.writeBytes(Longs.toByteArray(in.getLong(0))));
        functions
                .define("to_ieee754_32", "Real as 4 bytes")
                .addScalar(
                        "(real) -> varbinary",
                        (in, out) -> out.writeBytes(Ints.toByteArray(Float.floatToIntBits((float) in.getDouble(0)))));
        functions
                .define("to_ieee754_64", "Double as 8 bytes")
                .addScalar(
                        "(double) -> varbinary",
                        (in, out) -> out.writeBytes(Longs.toByteArray(Double.doubleToLongBits(in.getDouble(0)))));
        functions
                .define("from_big_endian_32", "Integer from 4 bytes")
                .addScalar(
                        "(varbinary) -> integer",
                        (in, out) -> out.writeLong(readExactly(in, 4).getInt()));
        functions
                .define("from_big_endian_64", "Integer from 8 bytes")
                .addScalar(
                        "(varbinary) -> bigint",
                        (in, out) -> out.writeLong(readExactly(in, 8).getLong()));
        functions
                .define("from_ieee754_32", "Real from 4 bytes")
                .addScalar(
                        "(varbinary) -> real",
                        (in, out) -> out.writeDouble(readExactly(in, 4).getFloat()));
        functions
                .define("from_ieee754_64", "Double from 8 bytes")
                .addScalar(
                        "(varbinary) -> double",
                        (in, out) -> out.writeDouble(readExactly(in, 8).getDouble()));
    }

    private static ByteBuffer readExactly(Arguments in, int length) {
        byte[] bytes = in.getBytes(0);
        if (bytes.length != length) {
            throw createInvalidArgumentError("Expected %d-byte input, but got instead: %d", length, bytes.length);
        }
        return ByteBuffer.wrap(bytes);
    }

    private static RowFunction createDigest(String algorithm) {
        try {
            MessageDigest digest = MessageDigest.getInstance(algorithm);
            return (in, out) -> out.writeBytes(digest.digest(in.getBytes(0)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JVM has no " + algorithm, e);
        }
    }

    private static byte[] computeHmac(String algorithm, byte[] message, byte[] key) {
        try {
            Mac mac = Mac.getInstance(algorithm);
            // HMAC pads its key with zeros, and the JDK refuses an empty one.
            mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, algorithm));
            return mac.doFinal(message);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JVM has no " + algorithm, e);
        }
    }
}
