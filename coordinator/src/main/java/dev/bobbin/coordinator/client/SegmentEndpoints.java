package dev.bobbin.coordinator.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.bobbin.coordinator.api.QueryService;
import dev.bobbin.coordinator.api.QueryStatus;
import dev.bobbin.coordinator.client.PagePrefetcher.EncodedPage;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.result.SegmentEncoding;
import dev.bobbin.core.result.StoredPage;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.Json;
import dev.bobbin.http.ResponseBudget;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SegmentOptions;
import dev.bobbin.http.protocol.StatementResponse;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import tools.jackson.databind.node.ObjectNode;

/** Describes result pages as the segments of Trino's spooling protocol, and answers the gateways' requests for spooled ones. */
record SegmentEndpoints(QueryService service, PagePrefetcher pages, ResponseBudget replyBudget) {
    private static final Duration MAX_READ_WAIT = Duration.ofSeconds(1);

    private record Request(QueryStatus status, long readerId, long pageIndex) {}

    static ObjectNode describeInlineSegment(EncodedPage page, SegmentEncoding encoding) {
        StoredPage.Size size = page.groupSizes().getLast();
        long rowOffset = page.groupRowOffset()
                + page.groupSizes().stream()
                        .mapToLong(StoredPage.Size::rowCount)
                        .sum()
                - size.rowCount();
        return createSegment("inline", rowOffset, size, page.bytes().length, encoding)
                .put("data", page.bytes());
    }

    /** Describes the pages of the group that ends with {@code lastPage}, whose index is {@code lastIndex}. */
    static List<ObjectNode> describeSpooledSegments(
            String baseUri,
            QueryStatus status,
            long readerId,
            EncodedPage lastPage,
            long lastIndex,
            SegmentEncoding encoding) {
        String queryString = SegmentOptions.appendParameters("", Optional.of(new SegmentOptions(encoding, false)));
        List<ObjectNode> segments = new ArrayList<>();
        long rowOffset = lastPage.groupRowOffset();
        for (StoredPage.Size size : lastPage.groupSizes()) {
            long pageIndex = lastIndex + 1 - lastPage.groupSizes().size() + segments.size();
            String uri = baseUri
                    + StatementResponse.SEGMENT_PATH.replace(
                            "{queryId}/{readerId}/{pageIndex}", status.queryId() + "/" + readerId + "/" + pageIndex);
            ObjectNode segment = createSegment(
                            "spooled",
                            rowOffset,
                            size,
                            encoding.compressesPage(size) ? size.payloadBytes() : size.jsonBytes(),
                            encoding)
                    .put("uri", uri + queryString)
                    .put("ackUri", uri + StatementResponse.ACKNOWLEDGEMENT_SUFFIX);
            segment.putObject("headers")
                    .putArray(ProtocolHeaders.SEGMENT_TOKEN)
                    .add(computeToken(new Request(status, readerId, pageIndex)));
            segments.add(segment);
            rowOffset += size.rowCount();
        }
        return segments;
    }

    HttpReply locateSegment(HttpCall call) throws InterruptedException {
        Request request = authorizeRequest(call);
        try {
            return HttpReply.ofJson(Map.of(
                    "user", request.status().session().user(),
                    "partition",
                            ServiceCalls.await(
                                    service.locatePage(request.status().queryId(), request.pageIndex()))));
        } catch (BobbinException e) {
            return describeLoss(e.getFailure());
        }
    }

    /** Serves a gateway that cannot read the spool. Status 202 asks it to repeat the request. */
    HttpReply relaySegment(HttpCall call) throws InterruptedException {
        Request request = authorizeRequest(call);
        String user = request.status().session().user();
        try {
            return pages.readPage(
                            user,
                            request.status().queryId(),
                            request.pageIndex(),
                            request.pageIndex() + 1,
                            SegmentOptions.getEncoding(call),
                            MAX_READ_WAIT)
                    .filter(page -> call.openLease(replyBudget, user).tryResize(page.bytes().length))
                    .map(page -> HttpReply.ofContent(HttpStatus.OK_200, HttpReply.BINARY_TYPE, page.bytes()))
                    .orElseGet(() -> HttpReply.ofStatus(HttpStatus.ACCEPTED_202));
        } catch (BobbinException e) {
            return describeLoss(e.getFailure());
        }
    }

    HttpReply acknowledgeSegment(HttpCall call) throws InterruptedException {
        Request request = authorizeRequest(call);
        ServiceCalls.await(
                service.acknowledgePage(request.status().queryId(), request.readerId(), request.pageIndex()));
        return HttpReply.ofStatus(HttpStatus.OK_200);
    }

    private Request authorizeRequest(HttpCall call) throws InterruptedException {
        Long readerId = Longs.tryParse(call.getPathParameter("readerId"));
        Long pageIndex = Longs.tryParse(call.getPathParameter("pageIndex"));
        if (readerId != null && pageIndex != null) {
            Request request =
                    new Request(ServiceCalls.await(service.getStatus(call.getQueryId())), readerId, pageIndex);
            byte[] token =
                    call.findHeader(ProtocolHeaders.SEGMENT_TOKEN).orElse("").getBytes(UTF_8);
            if (MessageDigest.isEqual(computeToken(request).getBytes(UTF_8), token)) {
                return request;
            }
        }
        throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "Invalid segment token for query " + call.getQueryId());
    }

    /** The prefix makes it differ from the slug of the same page. */
    private static String computeToken(Request request) {
        return Hashing.hmacSha256(request.status().slugKey())
                .newHasher()
                .putString("segment", UTF_8)
                .putLong(request.readerId())
                .putLong(request.pageIndex())
                .hash()
                .toString();
    }

    private static HttpReply describeLoss(Failure failure) {
        return HttpReply.ofText(HttpStatus.GONE_410, failure.name() + ": " + failure.message());
    }

    private static ObjectNode createSegment(
            String type, long rowOffset, StoredPage.Size size, int segmentBytes, SegmentEncoding encoding) {
        ObjectNode segment = Json.MAPPER.createObjectNode().put("type", type);
        ObjectNode metadata = segment.putObject("metadata")
                .put("rowOffset", rowOffset)
                .put("rowsCount", size.rowCount())
                .put("segmentSize", segmentBytes);
        if (encoding.compressesPage(size)) {
            metadata.put("uncompressedSize", size.jsonBytes());
        }
        return segment;
    }
}
