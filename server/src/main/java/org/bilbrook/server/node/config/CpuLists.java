package org.bilbrook.server.node.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses and formats lists of CPU numbers in the syntax of Linux, such as {@code 2,4-7}. */
public final class CpuLists {
  private static final Pattern RANGE = Pattern.compile("\\s*(\\d{1,3})(?:-(\\d{1,3}))?\\s*");

  private CpuLists() {}

  /** Returns the CPUs of {@code text} in order, or throws {@link IllegalArgumentException}. */
  public static List<Integer> parseCpus(String text) {
    if (text.isBlank()) {
      return List.of();
    }
    List<Integer> cpus = new ArrayList<>();
    for (String part : text.split(",", -1)) {
      Matcher range = RANGE.matcher(part);
      if (!range.matches()) {
        throw createError(text);
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      IntStream.rangeClosed(first, last).forEach(cpus::add);
      if (last < first || Set.copyOf(cpus).size() < cpus.size()) {
        throw createError(text);
      }
    }
    return List.copyOf(cpus);
  }

  public static String formatCpus(List<Integer> cpus) {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static IllegalArgumentException createError(String text) {
    return new IllegalArgumentException(
        "expected distinct CPU numbers such as \"2,4-7\", but got \"" + text + "\"");
  }
}
