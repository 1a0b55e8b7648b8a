package dev.bobbin.http.protocol;

/** The page tokens of {@code submit_query}, which returns the ID of a query instead of its result. */
public final class SubmissionTokens {
    /** A poll starts the query and returns its ID. */
    public static final long START = -2;
    /** The last response, which like any last response has no rows. */
    public static final long END = -1;

    private SubmissionTokens() {}

    public static boolean isSubmission(String token) {
        return token.equals(Long.toString(START)) || token.equals(Long.toString(END));
    }
}
