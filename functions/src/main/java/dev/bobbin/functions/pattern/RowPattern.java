package dev.bobbin.functions.pattern;

import dev.bobbin.core.serialization.RecordCodec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A compiled MATCH_RECOGNIZE clause. Labels are numbered from 0.
 *
 * @param independentLabels the labels whose conditions do not depend on the match
 * @param skipLabels the labels that AFTER MATCH SKIP TO FIRST or LAST names
 */
public record RowPattern(
        List<Instruction> program,
        List<Integer> independentLabels,
        RowsPerMatch rowsPerMatch,
        Skip skip,
        List<Integer> skipLabels) {
    /** A match is complete when it passes the last instruction. */
    public record Instruction(Operation operation, int operand) {}

    public enum Operation {
        /** Consumes a row that satisfies the condition of the operand's label. */
        LABEL,
        /** Like {@link #LABEL}, for a row that ALL ROWS PER MATCH omits. */
        EXCLUDED_LABEL,
        /** Continues at the instruction {@code operand}. */
        JUMP,
        /** Continues at the next instruction, and if that fails at {@code operand}. */
        PREFER_NEXT,
        /** Continues at {@code operand}, and if that fails at the next instruction. */
        PREFER_JUMP,
        PARTITION_START,
        PARTITION_END
    }

    public enum RowsPerMatch {
        ONE,
        ALL_SHOW_EMPTY,
        ALL_OMIT_EMPTY,
        ALL_WITH_UNMATCHED
    }

    public enum Skip {
        PAST_LAST,
        NEXT,
        FIRST,
        LAST
    }

    IntStream streamLabels() {
        return program.stream()
                .filter(instruction -> instruction.operation() == Operation.LABEL
                        || instruction.operation() == Operation.EXCLUDED_LABEL)
                .mapToInt(Instruction::operand);
    }

    public byte[] encode() {
        return RecordCodec.encode(this);
    }
}
