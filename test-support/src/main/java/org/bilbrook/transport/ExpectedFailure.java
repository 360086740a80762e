package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that asserts the correct behaviour for an open bug. It passes only if it
 * throws an {@link AssertionError}, so a fix must remove the annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** The path of the bug's journal file, relative to the repository. */
  String value();

  /** Inverts the result of the annotated test. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context) {
      String journalFile = method.getExecutable().getAnnotation(ExpectedFailure.class).value();
      AssertionError failure =
          assertThrows(
              AssertionError.class,
              invocation::proceed,
              "the test does not show the bug of " + journalFile);
      System.out.println("Expected failure (" + journalFile + "): " + failure.getMessage());
    }
  }
}
