package dev.bobbin.planner.logical;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;

/** An immutable list that finds an element in constant time. */
final class IndexedList<T> extends AbstractList<T> implements RandomAccess {
    private final List<T> elements;
    private final Map<Object, Integer> indexes;

    IndexedList(List<T> elements) {
        this.elements = List.copyOf(elements);
        indexes = HashMap.newHashMap(elements.size());
        for (int index = 0; index < this.elements.size(); index++) {
            indexes.putIfAbsent(this.elements.get(index), index);
        }
    }

    @Override
    public T get(int index) {
        return elements.get(index);
    }

    @Override
    public int size() {
        return elements.size();
    }

    @Override
    public int indexOf(Object element) {
        return indexes.getOrDefault(element, -1);
    }

    @Override
    public boolean contains(Object element) {
        return indexes.containsKey(element);
    }
}
