package dev.bobbin.functions.text;

import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.PollingThread;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.kernel.RowMemoryException;
import dev.bobbin.functions.kernel.Utf8;
import dev.bobbin.functions.kernel.WorkCounter;
import io.airlift.jcodings.specific.ASCIIEncoding;
import io.airlift.joni.Matcher;
import io.airlift.joni.Option;
import io.airlift.joni.Regex;
import io.airlift.joni.Syntax;
import io.airlift.joni.exception.ValueException;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression of Joni, applied to one text at a time. Offsets are bytes from the start of the text. A long match
 * yields the CPU, can be canceled, and fails when its backtracking stack outgrows the memory of the task. A {@link SequenceMatcher}
 * replaces Joni for short ASCII texts if it supports the pattern.
 */
public final class RegexMatcher {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Joni checks for an interrupt at the first instruction of every text, which does not indicate a long match. */
    private static final int FIRST_LONG_MATCH_POLL = 2;

    /** Joni polls after 30,000 instructions, but also once for each short text, so a poll counts as fewer steps. */
    private static final int STEPS_PER_POLL = 2048;

    private static final double INSTRUCTIONS_PER_POLL = 30_000;

    /** A search may also take the cube of the text's length, so that this limit stops only exponential backtracking. */
    private static final double MAX_INSTRUCTION_COUNT = 1e9;

    /** Patterns that mean the same in ASCII and in Unicode: they have no character codes, named classes or flags. */
    private static final Pattern ASCII_PATTERN =
            Pattern.compile("(?:(?!\\[:|\\(\\?[^:=!])[ -\\[\\]-~]|\\\\[dDwWsSbBtnr\\p{Punct}])*+");

    /** The ASCII encoding does not count characters, so one scan must be short. */
    private static final int MAX_ASCII_LENGTH = 512;

    private final WorkCounter work = new WorkCounter();
    private final Runnable poll = this::pollLongMatch;
    private final Regex regex;
    /** The same expression for a single-byte encoding, in which Joni is faster. */
    private final @Nullable Regex asciiRegex;

    private final String pattern;
    private @Nullable SequenceMatcher sequence;
    private long textCount;

    private Slice text = Slices.EMPTY_SLICE;
    /** Null while {@code sequence} searches the text. */
    private @Nullable Matcher matcher;

    private int nextOffset;
    private long pollCount;
    private long initialAllocatedBytes;

    public RegexMatcher(String pattern) {
        this.pattern = pattern;
        byte[] bytes = pattern.getBytes(UTF_8);
        try {
            regex = new Regex(
                    bytes, 0, bytes.length, Option.DEFAULT, new CountingUtf8Encoding(poll), Syntax.Java, _ -> {});
            asciiRegex = bytes.length <= MAX_ASCII_LENGTH
                            && ASCII_PATTERN.matcher(pattern).matches()
                    ? new Regex(bytes, 0, bytes.length, Option.DEFAULT, ASCIIEncoding.INSTANCE, Syntax.Java, _ -> {})
                    : null;
        } catch (BobbinException | CancellationException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            throw createInvalidArgumentError(
                    "Invalid regular expression '%s': %s",
                    pattern, e instanceof StackOverflowError ? "it is nested too deeply" : e.getMessage());
        }
        matcher = regex.matcher(bytes, 0, 0);
    }

    public RegexMatcher reset(Slice newText) {
        text = newText;
        nextOffset = 0;
        if (++textCount == RegexTokenizer.COMPILATION_TEXT_COUNT) {
            sequence = SequenceMatcher.tryParse(pattern);
        }
        matcher = sequence != null && isShortAsciiText() ? null : createJoniMatcher();
        return this;
    }

    private boolean isShortAsciiText() {
        return text.length() <= MAX_ASCII_LENGTH && ByteSearch.isAscii(text);
    }

    private Matcher createJoniMatcher() {
        Regex chosen = asciiRegex != null && isShortAsciiText() ? asciiRegex : regex;
        return chosen.matcher(text.byteArray(), text.byteArrayOffset(), text.byteArrayOffset() + text.length());
    }

    void skipTo(int offset) {
        nextOffset = offset;
    }

    /** Finds the next match. After an empty match, the search continues one code point later. */
    public boolean findNext() {
        SearchResult result =
                matcher == null ? requireNonNull(sequence).searchText(text, nextOffset) : SearchResult.UNDECIDED;
        if (result == SearchResult.NO_MATCH || (result == SearchResult.UNDECIDED && !searchWithJoni())) {
            return false;
        }
        int end = getEnd();
        nextOffset = end > getStart() ? end : Math.max(end + 1, Utf8.skipCodePoints(text, end, 1));
        return true;
    }

    private boolean searchWithJoni() {
        if (matcher == null) {
            matcher = createJoniMatcher();
        }
        int start = text.byteArrayOffset();
        pollCount = 0;
        PollingThread.setInterruptPoll(poll);
        try {
            return matcher.searchInterruptible(start + nextOffset, start + text.length(), Option.DEFAULT) >= 0;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The match of a regular expression was interrupted");
        } finally {
            PollingThread.setInterruptPoll(null);
        }
    }

    /** During a search, Joni allocates nothing but its backtracking stack. */
    private void pollLongMatch() {
        if (++pollCount == FIRST_LONG_MATCH_POLL) {
            initialAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        } else if (pollCount > FIRST_LONG_MATCH_POLL) {
            checkInstructionCount();
            try {
                ThreadControl.checkArraySize(THREADS.getCurrentThreadAllocatedBytes() - initialAllocatedBytes);
            } catch (BobbinException e) {
                throw new RowMemoryException(e);
            }
        }
        work.add(STEPS_PER_POLL);
    }

    private void checkInstructionCount() {
        double maxCount = MAX_INSTRUCTION_COUNT + Math.pow(text.length(), 3);
        if (pollCount * INSTRUCTIONS_PER_POLL > maxCount) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "A regular expression needs more than %.0f steps for a text of %d bytes; remove its nested repetitions"
                            .formatted(maxCount, text.length()));
        }
    }

    Slice getText() {
        return text;
    }

    int getStart() {
        return matcher == null ? requireNonNull(sequence).getGroupStart(0) : matcher.getBegin();
    }

    int getEnd() {
        return matcher == null ? requireNonNull(sequence).getGroupEnd(0) : matcher.getEnd();
    }

    int getGroupCount() {
        return regex.numberOfCaptures();
    }

    /** Returns a group of the last match, or null if it did not take part. Group 0 is the whole match. */
    @Nullable
    Slice getGroup(int index) {
        if (matcher == null) {
            int start = requireNonNull(sequence).getGroupStart(index);
            return text.slice(start, sequence.getGroupEnd(index) - start);
        }
        int start = index == 0 ? getStart() : matcher.getRegion().beg[index];
        int end = index == 0 ? getEnd() : matcher.getRegion().end[index];
        // If the last iteration of a counted repetition is empty, Joni can report the end of an earlier one.
        return start < 0 || end < 0 ? null : text.slice(start, Math.max(end - start, 0));
    }

    int getGroupIndex(Slice name) {
        try {
            return regex.nameToBackrefNumber(
                    name.getBytes(), 0, name.length(), matcher == null ? null : matcher.getEagerRegion());
        } catch (ValueException _) {
            throw createInvalidArgumentError("The pattern has no group named '%s'", name.toStringUtf8());
        }
    }
}
