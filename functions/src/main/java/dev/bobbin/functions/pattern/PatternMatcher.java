package dev.bobbin.functions.pattern;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.functions.kernel.WorkCounter;
import dev.bobbin.functions.pattern.RowPattern.Instruction;
import dev.bobbin.functions.pattern.RowPattern.Operation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Finds the preferred match at a row of one partition, by backtracking. */
final class PatternMatcher {
    /** Conditions that depend on the match can make backtracking exponential. */
    private static final long MAX_BACKTRACK_COUNT = 10_000_000;

    private static final long MAX_BACKTRACKS_PER_ROW = 100;

    /** The branch instruction {@code index} was reached at {@code row}. {@code alternative} is -1 once it has been tried. */
    private record Branch(int index, int row, int alternative) {}

    private final List<Instruction> program;
    private final MatchPath path;
    private final int rowCount;

    private final WorkCounter work = new WorkCounter();

    private final IntArrayList instructionIndexes = new IntArrayList();
    private final Deque<Branch> branches = new ArrayDeque<>();

    /**
     * For each branch instruction, the rows at which the current path has passed it, which ends a loop that consumes no row.
     * If no condition depends on the match, a failed branch fails again, so it stays marked and matching takes linear time.
     */
    private final Int2ObjectMap<BitSet> visitedRowsByBranch = new Int2ObjectOpenHashMap<>();

    /** The branch instructions that the search for the current match has entered. */
    private IntSet enteredBranches = new IntOpenHashSet();

    private final boolean remembersFailures;
    private long backtrackCount;

    PatternMatcher(RowPattern pattern, MatchPath path, int rowCount) {
        this.path = path;
        this.rowCount = rowCount;
        program = pattern.program();
        remembersFailures = pattern.streamLabels().allMatch(pattern.independentLabels()::contains);
    }

    boolean isExcluded(int index) {
        return program.get(instructionIndexes.getInt(index)).operation() == Operation.EXCLUDED_LABEL;
    }

    boolean findMatch(int firstRow, long matchNumber) {
        truncateMatch(0);
        path.startMatch(firstRow, matchNumber);
        int index = 0;
        while (index >= 0 && index < program.size()) {
            work.add(1);
            index = executeInstruction(index, firstRow);
            index = index < 0 ? backtrack(firstRow) : index;
        }
        if (index >= 0) {
            clearVisitedRows(firstRow, firstRow + path.getLength());
        }
        if (!enteredBranches.isEmpty()) {
            enteredBranches = new IntOpenHashSet();
        }
        return index >= 0;
    }

    /**
     * At a row of a match, a branch may have failed only because it led back to an open branch, which has since succeeded.
     * Failures at later rows, and those of a search without a match, do not depend on the path.
     */
    private void clearVisitedRows(int firstRow, int lastRow) {
        enteredBranches.forEach((int index) -> getVisitedRows(index).clear(firstRow, lastRow + 1));
        branches.clear();
    }

    /** Returns the index of the next instruction, or -1 if this path fails. */
    private int executeInstruction(int index, int firstRow) {
        Instruction instruction = program.get(index);
        int row = firstRow + path.getLength();
        return switch (instruction.operation()) {
            case LABEL, EXCLUDED_LABEL -> {
                instructionIndexes.add(index);
                yield path.append(instruction.operand()) ? index + 1 : -1;
            }
            case JUMP -> instruction.operand();
            case PREFER_NEXT -> enterBranch(new Branch(index, row, instruction.operand())) ? index + 1 : -1;
            case PREFER_JUMP -> enterBranch(new Branch(index, row, index + 1)) ? instruction.operand() : -1;
            case PARTITION_START -> row == 0 ? index + 1 : -1;
            case PARTITION_END -> row == rowCount ? index + 1 : -1;
        };
    }

    private boolean enterBranch(Branch branch) {
        BitSet visitedRows = getVisitedRows(branch.index());
        if (visitedRows.get(branch.row())) {
            return false;
        }
        visitedRows.set(branch.row());
        enteredBranches.add(branch.index());
        branches.push(branch);
        return true;
    }

    /** Returns the instruction of the latest alternative that has not been tried, or -1. */
    private int backtrack(int firstRow) {
        if (!remembersFailures && ++backtrackCount > MAX_BACKTRACK_COUNT + MAX_BACKTRACKS_PER_ROW * rowCount) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "MATCH_RECOGNIZE backtracked %d times in a partition of %d rows; make the pattern less ambiguous"
                            .formatted(backtrackCount, rowCount));
        }
        while (!branches.isEmpty()) {
            Branch branch = branches.pop();
            if (branch.alternative() >= 0) {
                branches.push(new Branch(branch.index(), branch.row(), -1));
                truncateMatch(branch.row() - firstRow);
                return branch.alternative();
            }
            getVisitedRows(branch.index()).set(branch.row(), remembersFailures);
        }
        return -1;
    }

    private BitSet getVisitedRows(int branchIndex) {
        return visitedRowsByBranch.computeIfAbsent(branchIndex, _ -> createRowSet());
    }

    /** Clearing the highest bit of a BitSet scans for the next one, so a bit after the last row stays set. */
    private BitSet createRowSet() {
        BitSet rows = new BitSet();
        rows.set(rowCount + 1);
        return rows;
    }

    private void truncateMatch(int length) {
        path.truncate(length);
        instructionIndexes.size(length);
    }
}
