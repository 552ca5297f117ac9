/* Exits while its viewer connects, and destroys the viewer after OpenSSL's exit handler has run. */
#define _DEFAULT_SOURCE
#include <glob.h>
#include <openssl/ssl.h>
#include <stdlib.h>
#include <unistd.h>
#include <viewcast/viewcast.h>

static viewcast_viewer* viewer;

static size_t get_thread_count(void) {
  glob_t paths;
  if (glob("/proc/self/task/*", 0, NULL, &paths) != 0) return 0;
  const size_t count = paths.gl_pathc;
  globfree(&paths);
  return count;
}

static void destroy_viewer(void) {
  usleep(50000);
  viewcast_viewer_destroy(viewer);
  /* The end of the viewer's thread would call OpenSSL. */
  if (get_thread_count() < 2) _exit(2);
}

int main(int argument_count, const char** arguments) {
  if (argument_count != 4 || atexit(destroy_viewer) != 0 || OPENSSL_init_ssl(0, NULL) != 1) return 1;
  const viewcast_viewer_options options = {.connection = {&arguments[1], 1, arguments[2]}};
  if (viewcast_viewer_create(&options, &viewer) != VIEWCAST_OK) return 1;
  usleep(strtoul(arguments[3], NULL, 10));
  return 0;
}
