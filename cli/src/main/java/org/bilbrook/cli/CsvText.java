package org.bilbrook.cli;

/** Writes text into a CSV field so that a spreadsheet evaluates none of it. */
final class CsvText {
  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  private CsvText() {}

  static String quoteText(String text) {
    boolean isFormula = !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0;
    return (isFormula ? "\"'" : "\"") + text.replace("\"", "\"\"") + '"';
  }
}
