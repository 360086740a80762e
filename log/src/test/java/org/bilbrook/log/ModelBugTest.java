package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keeps the code in step with model/membership.pml, by planting the model's bugs in it. */
class ModelBugTest {
  @ParameterizedTest
  @EnumSource
  void realLogSurvivesCounterexample(ModelBug bug) {
    Counterexample.runExecution(bug.name());
  }

  @ParameterizedTest
  @EnumSource
  void plantedBugBreaksInvariant(ModelBug bug, @TempDir Path directory) throws Exception {
    Method execution =
        new MutatedLog(bug, directory)
            .loadClass(Counterexample.class.getName())
            .getDeclaredMethod("runExecution", String.class);
    execution.setAccessible(true);

    Throwable failure =
        assertThrows(InvocationTargetException.class, () -> execution.invoke(null, bug.name()))
            .getCause();

    assertTrue(
        String.valueOf(failure.getMessage()).startsWith(InvariantMonitor.VIOLATION_PREFIX),
        failure::toString);
  }
}
