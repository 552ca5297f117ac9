#pragma once

#include <csignal>

namespace viewcast {

// True for SIGHUP under nohup. A program that handles or blocks the signal must check this first, or it receives it.
inline bool is_signal_ignored(int signal_number) {
  struct sigaction action{};
  return sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace viewcast
