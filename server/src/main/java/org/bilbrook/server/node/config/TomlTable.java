package org.bilbrook.server.node.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;

/**
 * A TOML table with typed getters whose errors name the file, the line and the key.
 *
 * <p>The table records each key that was requested. After reading, call {@link #rejectUnknownKeys}
 * on the root table. Every error is a {@link ConfigException}. Not thread-safe.
 */
public final class TomlTable {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final org.tomlj.TomlTable table;
  private final String fileName;
  private final String keyPrefix;
  private final int line;
  private final Set<String> knownKeys = new TreeSet<>();
  private final Map<String, List<TomlTable>> children = new LinkedHashMap<>();

  private TomlTable(org.tomlj.TomlTable table, String fileName, String keyPrefix, int line) {
    this.table = table;
    this.fileName = fileName;
    this.keyPrefix = keyPrefix;
    this.line = line;
  }

  /** Reads the root table of {@code file}. */
  public static TomlTable readFile(Path file) {
    try {
      return parseText(Files.readString(file), file.toString());
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + ": the file is not UTF-8, which TOML requires", e);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read the file: " + e.getMessage(), e);
    }
  }

  /** Parses {@code text}; errors name it {@code fileName}. */
  public static TomlTable parseText(String text, String fileName) {
    TomlParseResult result =
        Toml.parse(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
    if (result.hasErrors()) {
      TomlParseError error = result.errors().getFirst();
      throw new ConfigException(
          fileName + ":" + error.position().line() + ": " + error.getMessage(), error);
    }
    return new TomlTable(result, fileName, "", 1);
  }

  /** Returns whether {@code key} is present, and records it as a known key. */
  public boolean hasKey(String key) {
    knownKeys.add(key);
    return table.contains(List.of(key));
  }

  /** Returns a required value: a String, Long, Double, Boolean, TomlArray or TomlTable of TomlJ. */
  Object getValue(String key) {
    knownKeys.add(key);
    Object value = table.get(List.of(key));
    if (value == null) {
      throw createError(key, "required key is missing" + describeOtherKeys());
    }
    return value;
  }

  public String getString(String key) {
    return convertValue(key, getValue(key), String.class, "a quoted string");
  }

  public String getString(String key, String defaultValue) {
    return hasKey(key) ? getString(key) : defaultValue;
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return hasKey(key)
        ? convertValue(key, getValue(key), Boolean.class, "true or false")
        : defaultValue;
  }

  public long getLong(String key) {
    return convertValue(key, getValue(key), Long.class, "an integer");
  }

  /** Returns a required integer in {@code [min, max]}. */
  public int getInt(String key, int min, int max) {
    long value = getLong(key);
    if (value < min || value > max) {
      throw createError(key, "expected an integer in [" + min + ", " + max + "], but got " + value);
    }
    return (int) value;
  }

  /** Returns a required finite number, written as an integer or a float. */
  public double getDouble(String key) {
    return convertNumber(key, getValue(key));
  }

  public double getDouble(String key, double defaultValue) {
    return hasKey(key) ? getDouble(key) : defaultValue;
  }

  /** Returns whether {@code key} is present and holds an array. */
  public boolean isArray(String key) {
    return hasKey(key) && getValue(key) instanceof TomlArray;
  }

  public List<Double> getDoubles(String key) {
    return getArray(key, element -> convertNumber(key, element));
  }

  public List<Long> getLongs(String key) {
    return getArray(key, element -> convertValue(key, element, Long.class, "an integer"));
  }

  public List<String> getStrings(String key) {
    return getArray(key, element -> convertValue(key, element, String.class, "a quoted string"));
  }

  /** Returns the constant of {@code type} whose lower-case name is the value of {@code key}. */
  public <E extends Enum<?>> E getEnum(String key, Class<E> type) {
    String value = getString(key);
    List<E> constants = Arrays.asList(type.getEnumConstants());
    List<String> names = constants.stream().map(e -> e.name().toLowerCase(Locale.ROOT)).toList();
    if (!names.contains(value)) {
      throw createError(
          key, "expected one of " + String.join(", ", names) + ", but got \"" + value + "\"");
    }
    return constants.get(names.indexOf(value));
  }

  /** Returns the table {@code [key]}, which is empty if absent. */
  public TomlTable getTable(String key) {
    return children
        .computeIfAbsent(
            key,
            _ ->
                List.of(
                    createChild(key, hasKey(key) ? getValue(key) : Toml.parse(""), getLine(key))))
        .getFirst();
  }

  /** Returns the tables {@code [[key]]}, or an empty list if absent. */
  public List<TomlTable> getTables(String key) {
    return children.computeIfAbsent(key, this::createChildren);
  }

  /** Throws for the first key that no getter requested, in this table or those read from it. */
  public void rejectUnknownKeys() {
    for (String key : table.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(key, "unknown key; the keys here are " + String.join(", ", knownKeys));
      }
    }
    children.values().forEach(tables -> tables.forEach(TomlTable::rejectUnknownKeys));
  }

  /** Returns an error at the line of {@code key}, or at the table's line if it is absent. */
  public ConfigException createError(String key, String message) {
    return new ConfigException(
        fileName + ":" + getLine(key) + ": " + keyPrefix + key + ": " + message);
  }

  /** Lists the keys that are present, because a missing key is usually a misspelled one. */
  private String describeOtherKeys() {
    List<String> keys = List.copyOf(table.keySet());
    return keys.isEmpty() ? "" : "; this table has " + String.join(", ", keys);
  }

  int getLine(String key) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    return position == null ? line : position.line();
  }

  private List<TomlTable> createChildren(String key) {
    List<TomlTable> tables = new ArrayList<>();
    if (hasKey(key)) {
      TomlArray array = convertValue(key, getValue(key), TomlArray.class, "[[" + key + "]] tables");
      for (int index = 0; index < array.size(); index++) {
        tables.add(createChild(key, array.get(index), array.inputPositionOf(index).line()));
      }
    }
    return List.copyOf(tables);
  }

  private TomlTable createChild(String key, Object value, int childLine) {
    org.tomlj.TomlTable child = convertValue(key, value, org.tomlj.TomlTable.class, "a table");
    return new TomlTable(child, fileName, keyPrefix + key + ".", childLine);
  }

  private <T> List<T> getArray(String key, Function<Object, T> converter) {
    TomlArray array = convertValue(key, getValue(key), TomlArray.class, "an array");
    return array.toList().stream().map(converter).toList();
  }

  private double convertNumber(String key, Object value) {
    double number = convertValue(key, value, Number.class, "a number").doubleValue();
    if (!Double.isFinite(number)) {
      throw createError(key, "expected a finite number, but got " + number);
    }
    return number;
  }

  private <T> T convertValue(String key, Object value, Class<T> type, String expected) {
    if (!type.isInstance(value)) {
      throw createError(key, "expected " + expected + ", but got " + describeValue(value));
    }
    return type.cast(value);
  }

  private static String describeValue(Object value) {
    return switch (value) {
      case String text -> "\"" + text + "\"";
      case TomlArray _ -> "an array";
      case org.tomlj.TomlTable _ -> "a table";
      default -> value.toString();
    };
  }
}
