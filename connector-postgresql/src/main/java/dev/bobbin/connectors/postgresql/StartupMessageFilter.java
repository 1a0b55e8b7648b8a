package dev.bobbin.connectors.postgresql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * Removes {@code TimeZone} from the start-up message of a connection. The driver always sends the JVM's zone, which replaces that of the role,
 * the database and the server, and no query of an unprivileged role can find the server's afterwards.
 */
final class StartupMessageFilter extends FilterOutputStream {
    /** The message's length and the protocol version. A request for encryption has nothing else. */
    private static final int HEADER_BYTES = 8;

    private static final short MAJOR_VERSION = 3;

    /** Names and values alternate, and each ends in a zero byte. */
    private static final Pattern ZONE_PARAMETER = Pattern.compile("^((?:[^\0]++\0[^\0]*+\0)*?)TimeZone\0[^\0]*+\0");

    private boolean expectsStartupMessage = true;

    StartupMessageFilter(OutputStream target) {
        super(target);
    }

    /** The driver flushes the start-up message with one call. Only requests for encryption can precede it. */
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (expectsStartupMessage && length > HEADER_BYTES) {
            expectsStartupMessage = false;
            ByteBuffer message = ByteBuffer.wrap(bytes, offset, length).slice();
            if (message.getInt(0) == length && message.getShort(Integer.BYTES) == MAJOR_VERSION) {
                byte[] parameters = ZONE_PARAMETER
                        .matcher(new String(bytes, offset + HEADER_BYTES, length - HEADER_BYTES, ISO_8859_1))
                        .replaceFirst("$1")
                        .getBytes(ISO_8859_1);
                out.write(ByteBuffer.allocate(HEADER_BYTES + parameters.length)
                        .putInt(HEADER_BYTES + parameters.length)
                        .putInt(message.getInt(Integer.BYTES))
                        .put(parameters)
                        .array());
                return;
            }
        }
        out.write(bytes, offset, length);
    }
}
