/* Exits while another thread's first viewer initializes OpenSSL. Fails if OpenSSL's exit handler runs meanwhile. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>
#include <viewcast/viewcast.h>

static atomic_int has_started;
static atomic_int has_finished;

static void check_initialization(void) {
  if (!has_finished) _exit(2);
}

/* Interposes on libssl, and prolongs the first call. */
int OPENSSL_init_ssl(uint64_t options, const OPENSSL_INIT_SETTINGS* settings) {
  int (*initialize_ssl)(uint64_t, const OPENSSL_INIT_SETTINGS*) = dlsym(RTLD_NEXT, "OPENSSL_init_ssl");
  const int result = initialize_ssl(options, settings);
  if (has_started) return result;
  OPENSSL_atexit(check_initialization);
  has_started = 1;
  usleep(100000);
  has_finished = 1;
  return result;
}

static void* create_viewer(void* pointer) {
  const char** arguments = pointer;
  const viewcast_viewer_options options = {.connection = {&arguments[1], 1, arguments[2]}};
  viewcast_viewer* viewer;
  viewcast_viewer_create(&options, &viewer);
  if (!has_started) _exit(3);
  pause();
  return NULL;
}

int main(int argument_count, const char** arguments) {
  pthread_t thread;
  if (argument_count != 3 || pthread_create(&thread, NULL, create_viewer, arguments) != 0) return 1;
  while (!has_started) usleep(1000);
  return 0;
}
