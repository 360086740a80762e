package org.bilbrook.server.replica.release;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue of mutable elements that are reused, so that a steady flow allocates nothing. It
 * keeps only a few spare elements, so that the memory of a burst is returned. The owner bounds it.
 */
public final class PooledQueue<T> implements Iterable<T> {
  private static final int MAX_SPARE_COUNT = 16;

  private final ArrayDeque<T> elements = new ArrayDeque<>();
  private final ArrayDeque<T> spares = new ArrayDeque<>();
  private final Supplier<T> factory;

  public PooledQueue(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Appends an element, whose every field the caller must overwrite. */
  public T addLast() {
    T spare = spares.pollLast();
    T element = spare == null ? factory.get() : spare;
    elements.addLast(element);
    return element;
  }

  public @Nullable T peekFirst() {
    return elements.peekFirst();
  }

  /** Removes the first element, which stays valid until the next {@link #addLast}. */
  public T removeFirst() {
    T element = elements.removeFirst();
    if (spares.size() < MAX_SPARE_COUNT) {
      spares.addLast(element);
    }
    return element;
  }

  public void clear() {
    elements.clear();
  }

  @Override
  public Iterator<T> iterator() {
    return elements.iterator();
  }
}
