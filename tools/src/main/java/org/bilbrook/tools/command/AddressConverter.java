package org.bilbrook.tools.command;

import java.net.InetSocketAddress;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts {@code HOST:PORT}. */
final class AddressConverter implements ITypeConverter<InetSocketAddress> {
  @Override
  public InetSocketAddress convert(String text) {
    int colonIndex = text.lastIndexOf(':');
    if (colonIndex < 1 || !text.substring(colonIndex + 1).matches("[0-9]{1,5}")) {
      throw new TypeConversionException("expected HOST:PORT, but got '" + text + "'");
    }
    return InetSocketAddress.createUnresolved(
        text.substring(0, colonIndex), Integer.parseInt(text.substring(colonIndex + 1)));
  }
}
