package dev.bobbin.connectors.iceberg.scan;

import dev.bobbin.plan.stage.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type.TypeID;
import org.jspecify.annotations.Nullable;

/** The bucket of the field {@code fieldId} that a data file holds. See {@link Split.Bucket}. */
record FileBucket(int fieldId, int count, int index) {
    /** The library exposes the bucket count only in the transform's name. */
    private static final Pattern BUCKET_TRANSFORM = Pattern.compile("bucket\\[(\\d+)]");

    /**
     * The types whose equal values are in the same bucket, whichever engine wrote them. Text is not one: for bytes that are
     * not valid UTF-8, some engines hash the bytes and others their replacement characters.
     */
    private static final Set<TypeID> KEY_TYPES = Set.of(TypeID.INTEGER, TypeID.LONG, TypeID.DATE);

    static List<FileBucket> listBuckets(FileScanTask task) {
        PartitionSpec spec = task.spec();
        List<FileBucket> buckets = new ArrayList<>();
        for (int position = 0; position < spec.fields().size(); position++) {
            PartitionField field = spec.fields().get(position);
            Matcher transform = BUCKET_TRANSFORM.matcher(field.transform().toString());
            var sourceType = spec.schema().findType(field.sourceId());
            if (transform.matches() && sourceType != null && KEY_TYPES.contains(sourceType.typeId())) {
                int count = Integer.parseInt(transform.group(1));
                Integer index = task.file().partition().get(position, Integer.class);
                buckets.add(new FileBucket(field.sourceId(), count, index == null ? count : index));
            }
        }
        return List.copyOf(buckets);
    }

    static Split.@Nullable Bucket findScannedBucket(List<FileBucket> buckets, List<Integer> scannedFieldIds) {
        return buckets.stream()
                .filter(bucket -> scannedFieldIds.contains(bucket.fieldId))
                .findFirst()
                .map(bucket -> new Split.Bucket(scannedFieldIds.indexOf(bucket.fieldId), bucket.count, bucket.index))
                .orElse(null);
    }
}
