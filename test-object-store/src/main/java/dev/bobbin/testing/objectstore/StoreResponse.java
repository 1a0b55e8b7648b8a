package dev.bobbin.testing.objectstore;

import static dev.bobbin.testing.objectstore.XmlElements.formatElement;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Map;

record StoreResponse(int status, Map<String, String> headers, Body body) {
    sealed interface Body {
        long length();
    }

    record FileBody(Path file, long offset, long length) implements Body {}

    record BytesBody(byte[] bytes) implements Body {
        @Override
        public long length() {
            return bytes.length;
        }
    }

    static StoreResponse createEmptyResponse(int status, Map<String, String> headers) {
        return new StoreResponse(status, headers, new BytesBody(new byte[0]));
    }

    static StoreResponse createXmlResponse(int status, String rootName, String children) {
        String xml =
                "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<" + rootName + ">" + children + "</" + rootName + ">";
        return new StoreResponse(status, Map.of("Content-Type", "application/xml"), new BytesBody(xml.getBytes(UTF_8)));
    }

    static StoreResponse createError(int status, String code, String message) {
        return createXmlResponse(status, "Error", formatElement("Code", code) + formatElement("Message", message));
    }
}
