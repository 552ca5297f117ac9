#pragma once

#include <sys/types.h>

namespace viewcast {

// Sends SIGHUP to the gateway `process_id` once it has blocked that signal, which terminates a starting process. Throws
// InputError if the process cannot be signalled, or has not blocked it after a minute.
void send_reload_signal(pid_t process_id);

}  // namespace viewcast
