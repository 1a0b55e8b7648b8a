package dev.bobbin.core.error;

import java.util.List;

/** Shortens text for messages and listings. */
public final class Texts {
    private Texts() {}

    /**
     * Returns {@code text} if it has at most {@code maxLength} chars, or else a prefix and {@code indicator} that together
     * do. The prefix never ends inside a surrogate pair.
     */
    public static String truncate(String text, int maxLength, String indicator) {
        if (text.length() <= maxLength) {
            return text;
        }
        int end = maxLength - indicator.length();
        boolean splitsPair = end > 0 && Character.isHighSurrogate(text.charAt(end - 1));
        return text.substring(0, splitsPair ? end - 1 : end) + indicator;
    }

    /** Returns a text such as {@code a, b or c}. */
    public static String joinAlternatives(List<String> names) {
        return names.size() < 2
                ? String.join("", names)
                : String.join(", ", names.subList(0, names.size() - 1)) + " or " + names.getLast();
    }
}
