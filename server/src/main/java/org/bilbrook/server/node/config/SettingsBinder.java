package org.bilbrook.server.node.config;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps a settings record to a table of the cluster file by naming convention.
 *
 * <p>{@code IngressSettings} is the table {@code [ingress]}. A component is its snake-case key. A
 * numeric component named {@code maxWindowNs} or {@code maxWindowMs} is the key {@code max_window}
 * with a duration such as {@code "5ms"}, and one that ends in {@code Bytes} takes an integer or a
 * size such as {@code "64MiB"}. Components may be int, long, double, boolean, String or an enum.
 * The record's constructor validates, and throws {@link IllegalArgumentException}.
 */
public final class SettingsBinder {
  private static final long NANOSECONDS_PER_MILLISECOND = 1_000_000;

  private SettingsBinder() {}

  /** Returns the name of the table for the record {@code settings}. */
  public static String getTableName(Record settings) {
    return toSnakeCase(settings.getClass().getSimpleName().replaceFirst("Settings$", ""));
  }

  /** Returns each key of {@code settings} with its value in TOML syntax. */
  public static Map<String, String> formatValues(Record settings) {
    Map<String, String> values = new LinkedHashMap<>();
    for (RecordComponent component : settings.getClass().getRecordComponents()) {
      values.put(getKey(component), formatValue(component, getValue(settings, component)));
    }
    return values;
  }

  /** Returns {@code defaults} with the values that {@code table} sets. */
  static <T extends Record> T bindTable(TomlTable table, T defaults) {
    RecordComponent[] components = defaults.getClass().getRecordComponents();
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      values[index] = getValue(defaults, components[index]);
    }
    // The record is constructed after each key. A rule across keys may fail for a prefix of the
    // keys only, so the error names the key after which construction never succeeded again.
    T settings = defaults;
    String invalidKey = null;
    String message = "";
    for (int index = 0; index < components.length; index++) {
      String key = getKey(components[index]);
      if (table.hasKey(key)) {
        values[index] = readValue(table, key, components[index]);
        try {
          settings = createRecord(defaults, values);
          invalidKey = null;
        } catch (IllegalArgumentException e) {
          if (invalidKey == null || !message.equals(e.getMessage())) {
            invalidKey = key;
          }
          message = String.valueOf(e.getMessage());
        }
      }
    }
    if (invalidKey != null) {
      throw table.createError(invalidKey, message);
    }
    return settings;
  }

  private static Object readValue(TomlTable table, String key, RecordComponent component) {
    Class<?> type = component.getType();
    if (type == boolean.class) {
      return table.getBoolean(key, false);
    } else if (type == String.class) {
      return table.getString(key);
    } else if (type.isEnum()) {
      return table.getEnum(key, type.asSubclass(Enum.class));
    }
    try {
      long unitNs = getDurationUnitNs(component);
      if (type == double.class) {
        return unitNs == 0 ? table.getDouble(key) : (double) readDurationNs(table, key) / unitNs;
      }
      long value = unitNs == 0 ? readInteger(table, key) : readDuration(table, key, unitNs);
      return type == int.class ? (Object) Math.toIntExact(value) : (Object) value;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw table.createError(key, String.valueOf(e.getMessage()));
    }
  }

  private static long readInteger(TomlTable table, String key) {
    return key.endsWith("_bytes") && table.getValue(key) instanceof String text
        ? Units.parseSizeBytes(text)
        : table.getLong(key);
  }

  private static long readDuration(TomlTable table, String key, long unitNs) {
    long durationNs = readDurationNs(table, key);
    if (durationNs % unitNs != 0) {
      throw new IllegalArgumentException("expected a multiple of " + Units.formatDuration(unitNs));
    }
    return durationNs / unitNs;
  }

  private static long readDurationNs(TomlTable table, String key) {
    return Units.parseDurationNs(table.getValue(key).toString());
  }

  private static String formatValue(RecordComponent component, @Nullable Object value) {
    long unitNs = getDurationUnitNs(component);
    return switch (value) {
      case null -> "\"\"";
      case Number number when unitNs != 0 ->
          '"' + Units.formatDuration(Math.round(number.doubleValue() * unitNs)) + '"';
      case Number number when component.getName().endsWith("Bytes") ->
          '"' + Units.formatSize(number.longValue()) + '"';
      case Enum<?> constant -> '"' + constant.name().toLowerCase(Locale.ROOT) + '"';
      case String text -> '"' + text + '"';
      default -> value.toString();
    };
  }

  /** Returns the unit of a duration component, or 0 for any other component. */
  private static long getDurationUnitNs(RecordComponent component) {
    String name = component.getName();
    return name.endsWith("Ns") ? 1 : name.endsWith("Ms") ? NANOSECONDS_PER_MILLISECOND : 0;
  }

  private static String getKey(RecordComponent component) {
    return toSnakeCase(component.getName().replaceFirst("(Ns|Ms)$", ""));
  }

  private static String toSnakeCase(String name) {
    return name.replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }

  private static @Nullable Object getValue(Record settings, RecordComponent component) {
    try {
      return component.getAccessor().invoke(settings);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component, e);
    }
  }

  @SuppressWarnings("unchecked") // The constructor belongs to the class of template.
  private static <T extends Record> T createRecord(T template, @Nullable Object[] values) {
    Class<?>[] types =
        Arrays.stream(template.getClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return (T) template.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      if (e instanceof InvocationTargetException
          && e.getCause() instanceof IllegalArgumentException cause) {
        throw cause;
      }
      throw new IllegalStateException("cannot construct " + template.getClass(), e);
    }
  }
}
