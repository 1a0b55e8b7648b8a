package dev.bobbin.testing.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Locale;

/** Parses HTTP/1.1 requests. */
final class StoreRequestReader {
    private static final int MAX_LINE_BYTES = 16 << 10;

    private StoreRequestReader() {}

    static StoreRequest readRequest(InputStream input, SocketChannel socket) throws IOException {
        String[] requestLine = readLine(input).split(" ", -1);
        var headers = new HashMap<String, String>();
        for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
            String[] header = line.split(":", 2);
            headers.put(header[0].toLowerCase(Locale.ROOT), header[1].strip());
        }
        if ("100-continue".equalsIgnoreCase(headers.get("expect"))) {
            socket.write(UTF_8.encode("HTTP/1.1 100 Continue\r\n\r\n"));
        }
        byte[] body = "chunked".equalsIgnoreCase(headers.get("transfer-encoding"))
                ? readChunks(input)
                : readBytes(input, Integer.parseInt(headers.getOrDefault("content-length", "0")));
        if (headers.getOrDefault("x-amz-content-sha256", "").startsWith("STREAMING-")) {
            // The aws-chunked content encoding has the framing of the chunked transfer encoding.
            body = readChunks(new ByteArrayInputStream(body));
        }
        String[] target = requestLine[1].split("\\?", 2);
        var parameters = new HashMap<String, String>();
        if (target.length > 1 && !target[1].isEmpty()) {
            for (String parameter : target[1].split("&", -1)) {
                String[] pair = parameter.split("=", 2);
                parameters.put(pair[0], pair.length > 1 ? URLDecoder.decode(pair[1], UTF_8) : "");
            }
        }
        String[] path = URLDecoder.decode(target[0].replace("+", "%2B"), UTF_8).split("/", 3);
        return new StoreRequest(requestLine[0], path[1], path.length > 2 ? path[2] : "", parameters, headers, body);
    }

    private static String readLine(InputStream input) throws IOException {
        var line = new StringBuilder();
        for (int character = input.read(); character != '\n'; character = input.read()) {
            if (character < 0) {
                throw new EOFException("The input ended before a line terminator");
            }
            if (line.length() == MAX_LINE_BYTES) {
                throw new IllegalArgumentException("A line exceeds " + MAX_LINE_BYTES + " bytes");
            }
            line.append((char) character);
        }
        return line.toString().stripTrailing();
    }

    private static byte[] readBytes(InputStream input, int length) throws IOException {
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw new EOFException("Expected " + length + " bytes, got " + bytes.length);
        }
        return bytes;
    }

    private static byte[] readChunks(InputStream input) throws IOException {
        var content = new ByteArrayOutputStream();
        for (int length; (length = Integer.parseInt(readLine(input).split(";", -1)[0], 16)) > 0; readLine(input)) {
            content.writeBytes(readBytes(input, length));
        }
        while (!readLine(input).isEmpty()) {
            // Trailers are ignored.
        }
        return content.toByteArray();
    }
}
