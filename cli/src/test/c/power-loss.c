/*
 * Preloaded into a replica by PowerLossTest. It copies to DURABLE_DIRECTORY only what the process
 * has made durable in LOG_DIRECTORY: each file's content under its inode number, and the directory's
 * entries in the file "names". Once the file "cut" exists there, the next synchronous write is
 * torn, and the process dies. While the file "full" exists, every write fails with ENOSPC.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SECTOR_LENGTH = 512 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static const char *log_directory;
static int durable_directory;

static long check_result(long result) {
  if (result < 0) {
    perror("power-loss.c");
    abort();
  }
  return result;
}

__attribute__((constructor)) static void open_directories(void) {
  log_directory = getenv("LOG_DIRECTORY");
  durable_directory = check_result(open(getenv("DURABLE_DIRECTORY"), O_RDONLY));
}

static bool is_in_log(int descriptor) {
  char link[64], path[PATH_MAX] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 &&
         strncmp(path, log_directory, strlen(log_directory)) == 0;
}

static bool has_trigger(const char *name) {
  return faccessat(durable_directory, name, F_OK, 0) == 0;
}

static int reopen_file(int descriptor) {
  char link[64];
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return check_result(open(link, O_RDONLY));
}

static int open_durable_file(const char *name, int flags) {
  return check_result(openat(durable_directory, name, O_WRONLY | O_CREAT | flags, 0600));
}

static void record_names(int descriptor, int target) {
  DIR *directory = fdopendir(reopen_file(descriptor));
  for (struct dirent *entry; (entry = readdir(directory));) {
    struct stat status;
    if (fstatat(descriptor, entry->d_name, &status, 0) == 0 && S_ISREG(status.st_mode)) {
      dprintf(target, "%s=%lu\n", entry->d_name, status.st_ino);
    }
  }
  closedir(directory);
}

static void record_sync(int descriptor) {
  struct stat status;
  char name[32] = "names";
  check_result(fstat(descriptor, &status));
  int target = open_durable_file("temporary", O_TRUNC);
  if (S_ISDIR(status.st_mode)) {
    record_names(descriptor, target);
  } else {
    int source = reopen_file(descriptor); /* Stays open, so that its inode number is not reused. */
    while (check_result(sendfile(target, source, NULL, 1 << 30)) > 0) {
    }
    sprintf(name, "%lu", status.st_ino);
  }
  close(target);
  check_result(renameat(durable_directory, "temporary", durable_directory, name));
}

static void record_write(int descriptor, const char *content, size_t length, off64_t offset) {
  struct stat status;
  char name[32];
  check_result(fstat(descriptor, &status));
  sprintf(name, "%lu", status.st_ino);
  int target = open_durable_file(name, 0);
  if (has_trigger("cut")) {
    for (size_t index = SECTOR_LENGTH; index < length; index += 2 * SECTOR_LENGTH) {
      check_result(syscall(SYS_pwrite64, target, content + index, SECTOR_LENGTH, offset + index));
    }
    raise(SIGKILL);
  }
  check_result(syscall(SYS_pwrite64, target, content, length, offset));
  close(target);
}

static bool is_disk_full(int descriptor) {
  if (is_in_log(descriptor) && has_trigger("full")) {
    errno = ENOSPC;
    return true;
  }
  return false;
}

int fsync(int descriptor) {
  if (is_in_log(descriptor)) {
    pthread_mutex_lock(&mutex);
    record_sync(descriptor);
    pthread_mutex_unlock(&mutex);
  }
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

/* A listing that runs beside a rename could miss both names. */
int rename(const char *source, const char *target) {
  pthread_mutex_lock(&mutex);
  int result = renameat(AT_FDCWD, source, AT_FDCWD, target);
  pthread_mutex_unlock(&mutex);
  return result;
}

ssize_t write(int descriptor, const void *content, size_t length) {
  return is_disk_full(descriptor) ? -1 : syscall(SYS_write, descriptor, content, length);
}

ssize_t pwrite64(int descriptor, const void *content, size_t length, off64_t offset) {
  ssize_t written =
      is_disk_full(descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, content, length, offset);
  if (written > 0 && is_in_log(descriptor) && (fcntl(descriptor, F_GETFL) & O_DSYNC)) {
    pthread_mutex_lock(&mutex);
    record_write(descriptor, content, written, offset);
    pthread_mutex_unlock(&mutex);
  }
  return written;
}
