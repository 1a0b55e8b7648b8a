package dev.bobbin.coordinator.node;

import com.google.common.base.Splitter;
import dev.bobbin.coordinator.log.DiskWatermark;
import dev.bobbin.coordinator.planning.OutOfMemoryHandler;
import java.util.List;

/** The parts of a coordinator whose state passes to the next JVM of its process. */
record RestartState(DiskWatermark watermark, OutOfMemoryHandler outOfMemory) {
    /** @param text from {@link #format}, or empty for the first JVM */
    static RestartState parse(String text, OutOfMemoryHandler.Heap heap) {
        List<String> words = Splitter.on(' ').splitToList(text.stripTrailing());
        return new RestartState(
                new DiskWatermark(words.getFirst()), new OutOfMemoryHandler(heap, words.subList(1, words.size())));
    }

    String format() {
        return watermark.format() + " " + String.join(" ", outOfMemory.listSuspectJobIds());
    }
}
