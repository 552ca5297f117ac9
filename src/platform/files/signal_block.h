#pragma once

#include <csignal>
#include <initializer_list>

namespace viewcast {

// Blocks all signals in the calling thread while it exists. A thread that is started meanwhile inherits that mask, so
// it never takes a signal that the application handles.
#ifdef _WIN32
class [[maybe_unused]] SignalBlock {};
#else
class SignalBlock {
 public:
  SignalBlock() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  SignalBlock(const SignalBlock&) = delete;
  SignalBlock& operator=(const SignalBlock&) = delete;
  ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

// Threads inherit the mask, and a signal stays pending until the host's loop handles it.
inline void block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signal_set;
  sigemptyset(&signal_set);
  for (const int signal_number : signal_numbers) sigaddset(&signal_set, signal_number);
  pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
}
#endif

}  // namespace viewcast
