#include "tools/osc_bridge/cue_destination.h"

#include <utility>

#include "platform/log/log.h"
#include "platform/runtime/address_text.h"

namespace viewcast::osc {

CueDestination::CueDestination(const SocketAddress& address)
    : address_(address), socket_(address.is_ipv4() ? SocketAddress::from_ipv4(0, 0) : SocketAddress{}) {}

void CueDestination::send_message(ByteSpan message) {
  if (messages_.size() == kMaxQueuedCount) return record_result(make_error_code(std::errc::no_buffer_space));
  messages_.emplace_back(message.begin(), message.end());
  send_queued_messages();
}

void CueDestination::send_queued_messages() {
  for (; !messages_.empty(); messages_.pop_front()) {
    const std::error_code error = socket_.send_datagram(messages_.front(), address_);
    if (error == std::errc::resource_unavailable_try_again) return;
    record_result(error);
  }
}

void CueDestination::record_result(std::error_code error) {
  if (std::exchange(last_error_, error) != error && error)
    write_log_line("error: cannot send to {}: {}", format_socket_address(address_), error.message());
}

}  // namespace viewcast::osc
