package dev.bobbin.plan.node;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import java.util.List;

/**
 * Returns the index and the bits of each nonzero 64-bit word of a Bloom filter of the input's only column. The index grows
 * with the key's hash, so morsels that read different hash partitions of that column return different words.
 */
public record BloomFilterWords(PlanNode input, int wordCount) implements UnaryNode {
    public static final List<Type> OUTPUT_TYPES = List.of(SimpleType.BIGINT, SimpleType.BIGINT);

    @Override
    public List<Type> getOutputTypes() {
        return OUTPUT_TYPES;
    }

    @Override
    public BloomFilterWords withInput(PlanNode newInput) {
        return new BloomFilterWords(newInput, wordCount);
    }
}
