package dev.bobbin.testing.objectstore;

import java.util.List;
import java.util.Map;

/** A path-style S3 request. The names of {@code headers} are in lower case. */
public record StoreRequest(
        String method,
        String bucket,
        String key,
        Map<String, String> parameters,
        Map<String, String> headers,
        byte[] body) {
    private static final List<String> SUBRESOURCES = List.of(
            "list-type", "delete", "uploads", "uploadId", "acl", "attributes", "tagging", "legal-hold", "retention");

    public enum Kind {
        GET,
        HEAD,
        LIST,
        PUT,
        POST,
        DELETE,
        OTHER
    }

    public String getPath() {
        return bucket + "/" + key;
    }

    String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    public String getHeader(String name) {
        return headers.getOrDefault(name, "");
    }

    /** Returns the method, the resource type and the subresource, such as {@code POST object?uploads}. */
    String getOperation() {
        return method
                + (key.isEmpty() ? " bucket" : " object")
                + SUBRESOURCES.stream()
                        .filter(parameters::containsKey)
                        .findFirst()
                        .map(name -> "?" + name)
                        .orElse("");
    }

    public Kind getKind() {
        return switch (method) {
            case "GET" -> key.isEmpty() ? Kind.LIST : Kind.GET;
            case "HEAD", "PUT", "POST", "DELETE" -> Kind.valueOf(method);
            default -> Kind.OTHER;
        };
    }
}
