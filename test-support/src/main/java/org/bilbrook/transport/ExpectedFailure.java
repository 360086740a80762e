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

  /** In a parameterized class, the display name of the only invocation that fails. */
  String invocation() default "";

  /** Inverts the result of the annotated test. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context)
        throws Throwable {
      ExpectedFailure annotation = method.getExecutable().getAnnotation(ExpectedFailure.class);
      String parentName = context.getParent().orElseThrow().getDisplayName();
      if (!annotation.invocation().isEmpty() && !annotation.invocation().equals(parentName)) {
        invocation.proceed();
        return;
      }
      String journalFile = annotation.value();
      AssertionError failure =
          assertThrows(
              AssertionError.class,
              invocation::proceed,
              "the test does not show the bug of " + journalFile);
      System.out.println("Expected failure (" + journalFile + "): " + failure.getMessage());
    }
  }
}
