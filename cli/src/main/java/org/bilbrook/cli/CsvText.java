package org.bilbrook.cli;

/** Writes text into a CSV field so that a spreadsheet evaluates none of it. */
final class CsvText {
  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  private CsvText() {}

  /** Returns whether a field that starts with {@code character} needs an apostrophe before it. */
  static boolean isFormulaPrefix(int character) {
    return FORMULA_PREFIXES.indexOf(character) >= 0;
  }

  static String quoteText(String text) {
    boolean isFormula = !text.isEmpty() && isFormulaPrefix(text.charAt(0));
    return (isFormula ? "\"'" : "\"") + text.replace("\"", "\"\"") + '"';
  }
}
