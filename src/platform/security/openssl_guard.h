// Keeps OpenSSL's exit handler from freeing the library's state, and a fork from copying it, while a thread uses it.
//
// An application may exit with open clients, whose threads still run, and may destroy them after that handler. An exit
// handler that runs before OpenSSL's therefore waits for the existing guards, and invalidates later ones.
// OPENSSL_INIT_NO_ATEXIT has no effect if the application has initialized OpenSSL first.
#pragma once

#include <new>

#include "core/base/units.h"

namespace viewcast {

class OpenSslGuard {
 public:
  // The longest wait of an exit or a fork. A guard's thread no longer exists when Windows unloads the library.
  static constexpr Duration kExitTimeout = 2s;

  // Throws std::runtime_error if the process is exiting.
  OpenSslGuard();
  explicit OpenSslGuard(std::nothrow_t /*tag*/) noexcept;
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;
  ~OpenSslGuard();

  // Whether OpenSSL may be called.
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  // Otherwise the end of the calling thread frees that state, without a guard.
  void free_thread_state() const;

 private:
  bool is_valid_;
};

}  // namespace viewcast
