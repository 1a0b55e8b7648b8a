package dev.bobbin.formats.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses the SQL type of a declared column. */
public final class TypeParser {
    private static final Pattern TOKEN = Pattern.compile("\"(?:[^\"]++|\"\")*+\"|[^\\s(),\"]+|\\S");
    /** No type starts with one of these, so the token before it is no field name. */
    private static final Set<String> SECOND_TOKENS_OF_TYPES =
            Set.of("(", ",", ")", "day", "year", "with", "without", "precision");

    private static final int MAX_DEPTH = 100;

    private final Deque<String> tokens;

    private final boolean allowsAnonymousFields;

    private TypeParser(String text, boolean allowsAnonymousFields) {
        this.allowsAnonymousFields = allowsAnonymousFields;
        tokens = TOKEN.matcher(text)
                .results()
                .map(match -> match.group())
                .map(token -> allowsAnonymousFields && token.startsWith("\"") ? token : token.toLowerCase(Locale.ROOT))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** @throws IllegalArgumentException if {@code text} is malformed */
    public static Type parseType(String text) {
        return parseType(text, false);
    }

    /** Also accepts row fields without names, and keeps the letter case of quoted ones, if {@code allowsAnonymousFields}. */
    public static Type parseType(String text, boolean allowsAnonymousFields) {
        TypeParser parser = new TypeParser(text, allowsAnonymousFields);
        Type type = parser.readType(0);
        checkArgument(parser.tokens.isEmpty(), "the type '%s' has text after its end", text);
        return type;
    }

    private Type readType(int depth) {
        checkArgument(depth < MAX_DEPTH, "a type has more than %s levels", MAX_DEPTH);
        String name = readToken();
        return switch (name) {
            case "array", "map" -> {
                List<Type> types = readArguments(() -> readType(depth + 1));
                checkArgument(types.size() == (name.equals("map") ? 2 : 1), "expected array(T) or map(K, V)");
                yield types.size() == 1
                        ? new ArrayType(types.getFirst())
                        : new MapType(types.getFirst(), types.getLast());
            }
            case "row" -> {
                List<RowType.Field> fields = readArguments(
                        () -> new RowType.Field(isAnonymousField() ? null : readToken(), readType(depth + 1)));
                checkArgument(
                        !fields.isEmpty()
                                && (allowsAnonymousFields
                                        || fields.stream()
                                                        .map(RowType.Field::name)
                                                        .distinct()
                                                        .count()
                                                == fields.size()),
                        "a row needs fields with distinct names");
                yield new RowType(fields);
            }
            default -> {
                List<Integer> parameters = readArguments(() -> Integer.parseInt(readToken()));
                StringBuilder baseName = new StringBuilder(name);
                while (!tokens.isEmpty() && Character.isLetter(tokens.getFirst().charAt(0))) {
                    baseName.append(' ').append(readToken());
                }
                yield TypeNames.getType(baseName.toString(), parameters);
            }
        };
    }

    private boolean isAnonymousField() {
        return allowsAnonymousFields && SECOND_TOKENS_OF_TYPES.contains(Iterables.get(tokens, 1, ""));
    }

    private <T> List<T> readArguments(Supplier<T> reader) {
        List<T> arguments = new ArrayList<>();
        if (skipToken("(")) {
            do {
                arguments.add(reader.get());
            } while (skipToken(","));
            checkArgument(skipToken(")"), "a type lacks a closing parenthesis");
        }
        return arguments;
    }

    private boolean skipToken(String token) {
        return token.equals(tokens.peekFirst()) && tokens.pollFirst() != null;
    }

    private String readToken() {
        checkArgument(!tokens.isEmpty(), "a type is incomplete");
        String token = tokens.removeFirst();
        return token.length() > 1 && token.startsWith("\"")
                ? token.substring(1, token.length() - 1).replace("\"\"", "\"")
                : token;
    }
}
