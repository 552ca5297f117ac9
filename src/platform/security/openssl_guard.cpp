#include "platform/security/openssl_guard.h"

#include <openssl/ssl.h>
#ifndef _WIN32
#include <pthread.h>
#endif

#include <atomic>
#include <cstdlib>
#include <stdexcept>
#include <thread>

namespace viewcast {
namespace {

std::atomic<int> guard_count = 0;
std::atomic<bool> is_exiting = false;

void wait_for_guards() {
  if (is_exiting.exchange(true)) return;
  for (Duration time{}; guard_count > 0 && time < OpenSslGuard::kExitTimeout; time += 10ms)
    std::this_thread::sleep_for(10ms);
}

// Covers a first guard that begins during the exit: this library is finalized before OpenSSL.
[[maybe_unused]] const bool kIsRegisteredAtLoad = std::atexit(wait_for_guards) == 0;

#ifndef _WIN32
constexpr int kForkBias = -(1 << 30);  // Makes guard_count negative during a fork.
thread_local bool has_fork_bias = false;

// A child would inherit the locks that another thread holds in OpenSSL. Guards nest, so none is held back before a
// moment at which none exists.
void exclude_guards() {
  constexpr Duration kRetryInterval = 100us;
  for (Duration time{}; time < OpenSslGuard::kExitTimeout; time += kRetryInterval) {
    int expected_count = 0;
    has_fork_bias = guard_count.compare_exchange_strong(expected_count, kForkBias);
    if (has_fork_bias) return;
    std::this_thread::sleep_for(kRetryInterval);
  }
}

[[maybe_unused]] const bool kHasForkHandlers =
    pthread_atfork(exclude_guards, [] { guard_count -= has_fork_bias ? kForkBias : 0; }, [] { guard_count = 0; }) == 0;
#endif

bool acquire_guard() {
  ++guard_count;
  while (guard_count < 0) std::this_thread::yield();
  if (is_exiting) return false;
  // Exit handlers run in the reverse order of their registration. Any nonzero option registers OpenSSL's, and this one
  // does almost nothing else, so the slow initialization follows both registrations. If the process exits between the
  // two, OpenSSL's handler calls wait_for_guards before it frees anything, and fails every initialization meanwhile.
  static const bool is_registered = OPENSSL_atexit(wait_for_guards) == 1 &&
                                    OPENSSL_init_crypto(OPENSSL_INIT_ASYNC, nullptr) == 1 &&
                                    std::atexit(wait_for_guards) == 0;
  if (!is_registered || is_exiting) return false;
  static const bool is_initialized = OPENSSL_init_ssl(0, nullptr) == 1;
  return is_initialized && !is_exiting;
}

}  // namespace

OpenSslGuard::OpenSslGuard() : OpenSslGuard(std::nothrow) {
  if (!is_valid_)
    throw std::runtime_error("OpenSSL is unavailable, because the process is exiting or its initialization failed");
}

OpenSslGuard::OpenSslGuard(std::nothrow_t /*tag*/) noexcept : is_valid_(acquire_guard()) {}

OpenSslGuard::~OpenSslGuard() {
  if (is_exiting) free_thread_state();
  --guard_count;
}

void OpenSslGuard::free_thread_state() const {
  if (is_valid_) OPENSSL_thread_stop();
}

}  // namespace viewcast
