package io.tidewater.objects.cache;

import org.jspecify.annotations.Nullable;

/** An array that takes heap only near the places that have been set. Its owner guards it. */
final class SparseInts {
    private static final int PAGE_LENGTH = 256;

    private final int[] @Nullable [] pages;

    SparseInts(int length) {
        pages = new int[Math.ceilDiv(length, PAGE_LENGTH)][];
    }

    int get(int index) {
        int[] page = pages[index / PAGE_LENGTH];
        return page == null ? 0 : page[index % PAGE_LENGTH];
    }

    void set(int index, int value) {
        if (pages[index / PAGE_LENGTH] == null) {
            pages[index / PAGE_LENGTH] = new int[PAGE_LENGTH];
        }
        pages[index / PAGE_LENGTH][index % PAGE_LENGTH] = value;
    }
}
