package dev.bobbin.coordinator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SessionHeaders;
import dev.bobbin.http.protocol.TypeCapabilities;
import java.util.List;
import org.eclipse.jetty.http.HttpFields;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ResultColumnEncoderTest {
    private static JsonNode encode(Type type, String capabilities) {
        HttpFields headers = HttpFields.build()
                .put(ProtocolHeaders.USER, "user")
                .put(ProtocolHeaders.CLIENT_CAPABILITIES, capabilities);
        return ResultColumnEncoder.encodeColumns(
                        List.of(new Column("c", type)), TypeCapabilities.of(SessionHeaders.parseSession(headers, 0, 0)))
                .required(0);
    }

    @Test
    void encodesNestedSignature() {
        Type type = new RowType(List.of(
                new RowType.Field("a", new ArrayType(new DecimalType(10, 2))),
                new RowType.Field(null, SimpleType.DATE)));
        assertThat(encode(type, "").required("typeSignature").toString()).isEqualToIgnoringWhitespace("""
                {"rawType": "row", "arguments": [
                  {"kind": "NAMED_TYPE", "value": {"fieldName": {"name": "a"}, "typeSignature": {"rawType": "array", "arguments": [
                    {"kind": "TYPE", "value": {"rawType": "decimal", "arguments": [{"kind": "LONG", "value": 10}, {"kind": "LONG", "value": 2}]}}]}}},
                  {"kind": "NAMED_TYPE", "value": {"typeSignature": {"rawType": "date", "arguments": []}}}]}
                """);
    }

    @Test
    void describesNumbersAsVarcharUnlessClientSupportsThem() {
        assertThat(encode(createNestedType(SimpleType.NUMBER), "PATH"))
                .isEqualTo(encode(createNestedType(VarcharType.VARCHAR), "PATH"));
        JsonNode column = encode(SimpleType.NUMBER, "PATH,NUMBER");
        assertThat(column.required("type").asString()).isEqualTo("number");
        assertThat(column.requiredAt("/typeSignature/rawType").asString()).isEqualTo("number");
    }

    private static Type createNestedType(Type element) {
        return new RowType(List.of(new RowType.Field("number", new MapType(element, new ArrayType(element)))));
    }

    @Test
    void omitsDatetimePrecisionUnlessClientSupportsIt() {
        Type type = new TimestampType(6, true);
        assertThat(encode(type, "PATH,PARAMETRIC_DATETIME").required("type").asString())
                .isEqualTo("timestamp(6) with time zone");
        JsonNode legacy = encode(type, "PATH");
        assertThat(legacy.required("type").asString()).isEqualTo("timestamp with time zone");
        assertThat(legacy.requiredAt("/typeSignature/arguments")).isEmpty();
    }
}
