package dev.bobbin.cli.sql;

import io.trino.client.ClientStandardTypes;
import io.trino.client.ClientTypeSignature;
import io.trino.client.ClientTypeSignatureParameter;
import io.trino.client.Column;
import io.trino.client.NamedClientTypeSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The Trino client decodes no map key that is a row, an array or a map. The protocol sends every key as text. */
final class DecodableColumns {
    private static final Set<String> NESTED_TYPES =
            Set.of(ClientStandardTypes.ARRAY, ClientStandardTypes.MAP, ClientStandardTypes.ROW);

    private DecodableColumns() {}

    /** Returns {@code columns} with {@code varchar} as the type of each such key. */
    static List<Column> replaceNestedKeys(List<Column> columns) {
        return columns.stream()
                .map(column -> new Column(column.getName(), column.getType(), convertType(column.getTypeSignature())))
                .toList();
    }

    private static ClientTypeSignature convertType(ClientTypeSignature type) {
        if (!NESTED_TYPES.contains(type.getRawType())) {
            return type;
        }
        List<ClientTypeSignatureParameter> arguments = new ArrayList<>(type.getArguments());
        arguments.replaceAll(DecodableColumns::convertArgument);
        if (type.getRawType().equals(ClientStandardTypes.MAP)
                && NESTED_TYPES.contains(arguments.getFirst().getTypeSignature().getRawType())) {
            arguments.set(0, ClientTypeSignatureParameter.ofType(new ClientTypeSignature(ClientStandardTypes.VARCHAR)));
        }
        return new ClientTypeSignature(type.getRawType(), arguments);
    }

    private static ClientTypeSignatureParameter convertArgument(ClientTypeSignatureParameter argument) {
        return argument.getValue() instanceof NamedClientTypeSignature field
                ? ClientTypeSignatureParameter.ofNamedType(
                        new NamedClientTypeSignature(field.getFieldName(), convertType(field.getTypeSignature())))
                : ClientTypeSignatureParameter.ofType(convertType(argument.getTypeSignature()));
    }
}
