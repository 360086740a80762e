package org.bilbrook.core.ordering;

import java.util.HashMap;
import java.util.Map;

/**
 * The median of the difference of every pair of shapes. This is the costly part of a model, so a
 * table copies from its predecessor every pair whose two shapes are unchanged. A copied value
 * equals a recomputed one bit for bit.
 */
final class MedianTable {
  static final MedianTable EMPTY = new MedianTable(new Shape[0], new float[0]);

  private final Shape[] shapes;
  private final float[] mediansNs;

  private MedianTable(Shape[] shapes, float[] mediansNs) {
    this.shapes = shapes;
    this.mediansNs = mediansNs;
  }

  /** Returns the table of {@code nextShapes}, reusing the values of this one. */
  MedianTable deriveTable(Shape[] nextShapes) {
    Map<Shape, Integer> indexByShape = new HashMap<>();
    for (int i = 0; i < shapes.length; i++) {
      indexByShape.put(shapes[i], i);
    }
    int count = nextShapes.length;
    int[] oldIndices = new int[count];
    for (int i = 0; i < count; i++) {
      oldIndices[i] = indexByShape.getOrDefault(nextShapes[i], -1);
    }
    float[] nextMediansNs = new float[count * count];
    for (int row = 0; row < count; row++) {
      for (int column = 0; column < row; column++) {
        float medianNs =
            oldIndices[row] >= 0 && oldIndices[column] >= 0
                ? getMedianNs(oldIndices[row], oldIndices[column])
                : computeMedianNs(nextShapes[row], nextShapes[column]);
        nextMediansNs[row * count + column] = medianNs;
        nextMediansNs[column * count + row] = -medianNs;
      }
    }
    return new MedianTable(nextShapes.clone(), nextMediansNs);
  }

  int getShapeCount() {
    return shapes.length;
  }

  Shape getShape(int index) {
    return shapes[index];
  }

  /** Returns the median of shape {@code row} minus shape {@code column}. */
  float getMedianNs(int row, int column) {
    return mediansNs[row * shapes.length + column];
  }

  private static float computeMedianNs(Shape first, Shape second) {
    int comparison = first.compareTo(second);
    if (comparison == 0) {
      return 0;
    }
    return comparison < 0
        ? (float) first.getDifferenceQuantileNs(second, 0.5)
        : -(float) second.getDifferenceQuantileNs(first, 0.5);
  }
}
