#pragma once

namespace viewcast {

// From the first call, SIGINT, SIGTERM and SIGHUP end the process only after its clients have told their gateways that
// they close. A gateway otherwise counts a publisher as vanished, and `air off` exits with 3. A signal that the process
// ignores, blocks or handles itself is not affected.
void close_clients_at_stop_signals();

}  // namespace viewcast
