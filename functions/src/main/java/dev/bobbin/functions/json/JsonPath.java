package dev.bobbin.functions.json;

import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A path of member names and array indexes, such as {@code $.store.book[0]["title"]}. */
final class JsonPath {
    private static final Pattern STEP =
            Pattern.compile("\\.([\\p{L}\\p{Nd}_:]+)|\\[([\\p{L}\\p{Nd}_:|]+)]|\\[\"((?:[^\"\\\\]|\\\\[\"\\\\])*+)\"]");

    /** A member name, which selects an element of an array if it is a number. */
    static final class Step {
        private final String name;
        private final byte[] nameBytes;
        private final int index;

        private Step(String name) {
            this.name = name;
            nameBytes = name.getBytes(UTF_8);
            index = Objects.requireNonNullElse(Ints.tryParse(name.matches("\\+\\d+") ? name.substring(1) : name), -1);
        }

        boolean hasName(byte[] data, int start, int end) {
            return Arrays.equals(data, start, end, nameBytes, 0, nameBytes.length);
        }

        /** Returns a negative value if the step selects no element. */
        int getIndex() {
            return index;
        }
    }

    private final List<Step> steps = new ArrayList<>();

    JsonPath(String text) {
        Matcher matcher = STEP.matcher(text);
        int position = 1;
        while (position < text.length()
                && matcher.region(position, text.length()).lookingAt()) {
            steps.add(new Step(
                    matcher.group(1) != null
                            ? matcher.group(1)
                            : matcher.group(2) != null
                                    ? matcher.group(2)
                                    : matcher.group(3).replaceAll("\\\\(.)", "$1")));
            position = matcher.end();
        }
        if (!text.startsWith("$") || position != text.length()) {
            throw createInvalidArgumentError("Invalid JSON path: '%s'", text);
        }
    }

    List<Step> getSteps() {
        return steps;
    }

    /** Moves the parser from the first token of a value to that of the path's target, and returns whether it exists. */
    boolean moveToTarget(JsonParser parser) {
        for (Step step : steps) {
            if (!(parser.isExpectedStartObjectToken()
                    ? moveToMember(parser, step.name)
                    : moveToElement(parser, step.index))) {
                return false;
            }
        }
        return true;
    }

    private static boolean moveToMember(JsonParser parser, String name) {
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            boolean found = parser.currentName().equals(name);
            parser.nextToken();
            if (found) {
                return true;
            }
            parser.skipChildren();
        }
        return false;
    }

    static boolean moveToElement(JsonParser parser, long index) {
        if (index < 0 || !parser.isExpectedStartArrayToken()) {
            return false;
        }
        for (long skipped = 0; parser.nextToken() != JsonToken.END_ARRAY; skipped++) {
            if (skipped == index) {
                return true;
            }
            parser.skipChildren();
        }
        return false;
    }
}
