package dev.bobbin.cli.sql;

import static java.util.stream.Collectors.joining;

import dev.bobbin.http.Json;
import io.trino.client.Row;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the values that the Trino client decodes. Binary data becomes hexadecimal. */
public final class ClientValues {
    /** An entry of a map or a field of a row. Several fields of a row can have the same name. */
    private record Member(String name, @Nullable Object value) {}

    private ClientValues() {}

    public static String toText(@Nullable Object value) {
        return value == null ? "NULL" : formatText(value);
    }

    private static String formatText(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case List<?> list -> list.stream().map(ClientValues::formatText).collect(joining(", ", "[", "]"));
            case Map<?, ?> map -> formatTextObject(listMembers(map));
            case Row row -> formatTextObject(listMembers(row));
            default -> value.toString();
        };
    }

    /** A map and a row become objects. */
    static String formatJson(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case byte[] bytes -> formatJson(formatText(bytes));
            case List<?> list -> list.stream().map(ClientValues::formatJson).collect(joining(",", "[", "]"));
            case Map<?, ?> map -> formatJsonObject(listMembers(map));
            case Row row -> formatJsonObject(listMembers(row));
            default -> Json.MAPPER.writeValueAsString(value);
        };
    }

    private static String formatTextObject(Stream<Member> members) {
        return members.map(member -> member.name() + "=" + formatText(member.value()))
                .collect(joining(", ", "{", "}"));
    }

    private static String formatJsonObject(Stream<Member> members) {
        return members.map(member -> formatJson(member.name()) + ":" + formatJson(member.value()))
                .collect(joining(",", "{", "}"));
    }

    private static Stream<Member> listMembers(Map<?, ?> map) {
        return map.entrySet().stream().map(entry -> new Member(toText(entry.getKey()), entry.getValue()));
    }

    private static Stream<Member> listMembers(Row row) {
        return row.getFields().stream()
                .map(field -> new Member(field.getName().orElse("field" + field.getOrdinal()), field.getValue()));
    }
}
