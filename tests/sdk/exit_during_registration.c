/* Exits just after another thread's first viewer has made OpenSSL register its exit handler, and before that call has
 * returned. Fails if OpenSSL's exit handler completes meanwhile. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>
#include <viewcast/viewcast.h>

static atomic_int has_started;
static atomic_int has_finished;

/* OpenSSL calls its handlers in the reverse order of their registration, and then frees its state. */
static void check_registration(void) {
  if (!has_finished) _exit(2);
}

/* Interposes on libcrypto, and prolongs the first call that can register the exit handler. */
int OPENSSL_init_crypto(uint64_t options, const OPENSSL_INIT_SETTINGS* settings) {
  int (*initialize_crypto)(uint64_t, const OPENSSL_INIT_SETTINGS*) = dlsym(RTLD_NEXT, "OPENSSL_init_crypto");
  const int result = initialize_crypto(options, settings);
  if ((options & OPENSSL_INIT_ASYNC) == 0 || has_started) return result;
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
  if (argument_count != 3 || !OPENSSL_atexit(check_registration)) return 1;
  if (pthread_create(&thread, NULL, create_viewer, arguments) != 0) return 1;
  while (!has_started) usleep(1000);
  return 0;
}
