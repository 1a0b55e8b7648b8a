package dev.bobbin.spool;

import static dev.bobbin.spool.TestObject.createAttemptId;
import static dev.bobbin.spool.data.SpoolConnections.REQUEST_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.rpc.Connection;
import dev.bobbin.rpc.Payload;
import dev.bobbin.rpc.Protocol;
import dev.bobbin.rpc.RpcErrorCode;
import dev.bobbin.spool.data.SpoolDataMessage;
import dev.bobbin.spool.data.SpoolDataMessage.Append;
import dev.bobbin.spool.data.SpoolDataMessage.ReadBlocks;
import dev.bobbin.spool.data.SpoolDataMessage.ReadData;
import dev.bobbin.spool.data.SpoolDataMessage.ReadTail;
import dev.bobbin.spool.data.SpoolDataMessage.Seal;
import dev.bobbin.spool.data.SpoolDataMessage.SumPartitionSizes;
import dev.bobbin.spool.format.ObjectHeader;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Sends well-framed requests with extreme values. Each gets an answer, and the stored objects are unharmed. */
class MalformedRequestTest extends SpoolTestBase {
    private static final long[] EXTREMES = {
        0, 1, 2, 4, 16, -1, 4000, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private final Random random = new Random(1);

    @Test
    void everyRequestIsAnsweredAndNoReplicaIsHarmed() throws InterruptedException {
        SavedObject object = SMALL.write(cluster, 0);
        List<Connection<SpoolDataMessage>> connections =
                List.of(connect(SpoolDataMessage.READ_PROTOCOL), connect(SpoolDataMessage.WRITE_PROTOCOL));
        int failureCount = 0;
        for (int i = 0; i < 5000; i++) {
            byte[] payload = new byte[16 * random.nextInt(3)];
            random.nextBytes(payload);
            try {
                connections
                        .get(random.nextInt(2))
                        .request(
                                createRequest(object),
                                Payload.of(Unpooled.wrappedBuffer(payload)),
                                SpoolDataMessage.class,
                                REQUEST_TIMEOUT)
                        .join()
                        .payload()
                        .release();
            } catch (CompletionException e) {
                assertThat(Failure.from(e).name())
                        .isNotIn(RpcErrorCode.RPC_TIMEOUT.name(), RpcErrorCode.RPC_CONNECTION_FAILED.name());
                failureCount++;
            }
        }
        assertThat(failureCount).isBetween(1, 4999);
        assertThat(listInventory(0, 1)).contains(object.attemptId());
        assertReadable(selectReplica(object, 0), SMALL);
    }

    private SpoolDataMessage createRequest(SavedObject object) {
        AttemptId id = createAttemptId(random.nextInt(2));
        return switch (random.nextInt(6)) {
            case 0 -> new Append(id, drawLong(), false);
            case 1 ->
                new Seal(
                        new ObjectHeader(id, drawLong(), drawLong(), drawInt(), drawInt(), drawLong()),
                        drawLong(),
                        false);
            case 2 ->
                new ReadBlocks(
                        AttemptIdColumns.of(List.of(id)),
                        new long[] {object.checksum()},
                        new int[] {drawInt()},
                        new int[] {drawInt()},
                        new long[] {drawInt()},
                        new long[] {drawInt()},
                        drawInt(),
                        drawInt(),
                        drawLong());
            case 3 -> new ReadData(id, drawLong(), drawInt());
            case 4 -> new ReadTail(id, drawLong());
            default -> new SumPartitionSizes(AttemptIdColumns.of(List.of(id)), drawInt(), drawInt());
        };
    }

    private long drawLong() {
        return random.nextInt(3) == 0 ? 0 : EXTREMES[random.nextInt(EXTREMES.length)];
    }

    private int drawInt() {
        return (int) drawLong();
    }

    private Connection<SpoolDataMessage> connect(Protocol<SpoolDataMessage> protocol) {
        return cluster.getTransport()
                .connect(cluster.getNode(0).getEndpoint().address(), protocol, _ -> {})
                .join();
    }
}
