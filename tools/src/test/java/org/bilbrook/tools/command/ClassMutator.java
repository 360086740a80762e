package org.bilbrook.tools.command;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Writes altered copies of the service's classes to a directory that precedes the class path. */
final class ClassMutator {
  private final Path directory;

  ClassMutator(Path directory) {
    this.directory = directory;
  }

  /**
   * Inserts {@code mutation} after each call or field read of {@code memberName} in one method,
   * where it can replace the value on the operand stack. Fails if the method has none.
   */
  void mutateValue(
      String className, String methodName, String memberName, Consumer<CodeBuilder> mutation)
      throws IOException {
    var isMutated = new AtomicBoolean();
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString(methodName),
            (code, element) -> {
              code.with(element);
              if ((element instanceof InvokeInstruction call
                      && call.name().equalsString(memberName))
                  || (element instanceof FieldInstruction field
                      && field.name().equalsString(memberName))) {
                mutation.accept(code);
                isMutated.set(true);
              }
            });
    String resourceName = className.replace('.', '/') + ".class";
    Path file = directory.resolve(resourceName);
    byte[] mutated;
    try (InputStream input =
        Files.exists(file)
            ? Files.newInputStream(file)
            : ClassLoader.getSystemResourceAsStream(resourceName)) {
      mutated =
          ClassFile.of().transformClass(ClassFile.of().parse(input.readAllBytes()), transform);
    }
    assertTrue(isMutated.get(), className + "." + methodName + " no longer uses " + memberName);
    Files.createDirectories(file.getParent());
    Files.write(file, mutated);
  }
}
