#include "platform/security/openssl_guard.h"

#include <openssl/ssl.h>

#include <atomic>
#include <cstdlib>
#include <stdexcept>
#include <thread>

#include "core/base/units.h"

namespace viewcast {
namespace {

// A guard's thread no longer exists in a forked child, or when Windows unloads the library.
constexpr Duration kExitTimeout = 2s;

std::atomic<int> guard_count = 0;
std::atomic<bool> is_exiting = false;

void wait_for_guards() {
  is_exiting = true;
  for (Duration time{}; guard_count > 0 && time < kExitTimeout; time += 10ms) std::this_thread::sleep_for(10ms);
}

bool acquire_guard() {
  // Exit handlers run in the reverse order of their registration.
  [[maybe_unused]] static const bool is_registered =
      OPENSSL_init_ssl(0, nullptr) == 1 && std::atexit(wait_for_guards) == 0;
  ++guard_count;
  return !is_exiting;
}

}  // namespace

OpenSslGuard::OpenSslGuard() : OpenSslGuard(std::nothrow) {
  if (!is_valid_) throw std::runtime_error("OpenSSL is unavailable, because the process is exiting");
}

OpenSslGuard::OpenSslGuard(std::nothrow_t /*tag*/) noexcept : is_valid_(acquire_guard()) {}

OpenSslGuard::~OpenSslGuard() {
  --guard_count;
}

}  // namespace viewcast
