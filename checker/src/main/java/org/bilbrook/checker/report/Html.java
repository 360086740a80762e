package org.bilbrook.checker.report;

import java.util.Locale;

/** Appends markup to a page, and escapes every string argument. */
final class Html {
  private final StringBuilder text = new StringBuilder();

  /** {@code template} is trusted markup in the syntax of {@link String#format}. */
  void append(String template, Object... arguments) {
    Object[] escaped = arguments.clone();
    for (int i = 0; i < escaped.length; i++) {
      if (escaped[i] instanceof String string) {
        escaped[i] =
            string
                .replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("'", "&#39;")
                .replace("\"", "&quot;");
      }
    }
    text.append(String.format(Locale.ROOT, template, escaped));
  }

  void appendTrusted(String markup) {
    text.append(markup);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
