#include "lab/simulator/process.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace viewcast::simulator {
namespace {

constexpr size_t kMaxUdpPayloadSize = 65507;

}  // namespace

void Process::start_program(ProgramEnvironment environment) {
  kill_program();
  if (environment.identity.role != Role::kGateway && environment.identity.role != Role::kEdge) ++location_.port;
  environment.sink = this;
  environment.reference_snapshot = &reference_snapshot_;
  environment.epoch_records = &epoch_records_;
  is_socket_open_ = true;
  has_signal_ = true;
  work_ = {};
  program_ = create_program(std::move(environment));
}

void Process::clear_socket() {
  received_datagrams_.clear();
  received_byte_count_ = 0;
}

void Process::kill_program() {
  is_socket_open_ = false;  // A destructor's last datagrams must not leave.
  is_terminating_ = false;
  program_.reset();
  unsent_datagrams_.clear();
  liveness_notices_.clear();
  clear_socket();
}

void Process::add_pauses(int count_change) {
  pause_count_ += count_change;
  has_signal_ = true;
}

void Process::record_send_delay() {
  send_delay_ = (step_ * kStepDuration) - endpoint_time_;
}

void Process::release_datagrams() {
  is_holding_datagrams_ = false;
  for (const auto& [destination, bytes] : std::exchange(unsent_datagrams_, {})) {
    std::ranges::copy(bytes, send_datagram(destination, bytes.size()).begin());
  }
}

Duration Process::get_receive_delay() const {
  if (received_datagrams_.empty()) return {};
  return std::chrono::round<Duration>(endpoint_time_ - received_datagrams_.front().arrival_time);
}

void Process::send_liveness_notices() {
  if (!is_running()) return;
  for (const auto& [destination, datagram] : liveness_notices_)
    std::ranges::copy(datagram, send_datagram(destination, datagram.size()).begin());
}

void Process::terminate_program() {
  if (!program_ || is_terminating_) return;
  is_terminating_ = true;
  has_signal_ = true;
  endpoint_time_ = step_ * kStepDuration;
  program_->request_stop(endpoint_time_);
}

void Process::deliver_datagram(Datagram& datagram) {
  if (!is_socket_open_ || datagram.destination.port != location_.port) return;
  if ((is_paused() || is_holding_datagrams_) && received_byte_count_ + datagram.buffer.get_size() > kSocketBufferSize)
    return;
  received_byte_count_ += datagram.buffer.get_size();
  datagram.arrival_time = step_ * kStepDuration;
  received_datagrams_.push_back(std::move(datagram));
}

std::optional<Duration> Process::get_max_turn_interval() const {
  return program_ ? program_->get_endpoint().get_max_turn_interval() : std::nullopt;
}

void Process::receive_datagrams(bool has_arrival_times, size_t max_count) {
  if (!is_running()) return;
  Endpoint& endpoint = program_->get_endpoint();
  const size_t count = std::min(max_count, received_datagrams_.size());
  for (Datagram& datagram : std::span(received_datagrams_).first(count)) {
    const Step receive_step = has_arrival_times ? round_up_to_step(datagram.arrival_time) : step_;
    endpoint_time_ = std::max(endpoint_time_, receive_step * kStepDuration);
    endpoint.receive_datagram(clock_.to_local_time(endpoint_time_), datagram.source.to_address(),
                              datagram.buffer.get_bytes());
    work_.byte_count += datagram.buffer.get_size();
    received_byte_count_ -= datagram.buffer.get_size();
    datagram.buffer = {};
  }
  work_.received_packet_count += count;
  if (const Gateway* gateway = get_gateway()) work_.gateway = gateway->get_work();
  received_datagrams_.erase(received_datagrams_.begin(), received_datagrams_.begin() + static_cast<ptrdiff_t>(count));
}

std::optional<Step> Process::advance_program() {
  if (!is_running()) return std::nullopt;
  has_signal_ = false;
  endpoint_time_ = step_ * kStepDuration;
  const Duration next_time = program_->advance(endpoint_time_);
  ++work_.turn_count;
  if (const Gateway* gateway = get_gateway()) work_.gateway = gateway->get_work();
  if (is_terminating_ && program_->is_stopped()) {
    program_.reset();
    kill_program();
    return std::nullopt;
  }
  return std::max(step_ + 1, round_up_to_step(next_time));
}

void Process::record_cpu_load(double busy_share) {
  if (is_running()) program_->record_cpu_load(busy_share);
}

MutableByteSpan Process::allocate_datagram(const SocketAddress& destination, size_t size) {
  VIEWCAST_ASSERT(size <= kMaxUdpPayloadSize);
  if (!is_socket_open_) {
    discarded_buffer_ = DatagramBuffer(size);
    return discarded_buffer_.get_bytes();
  }
  ++work_.sent_packet_count;
  work_.byte_count += size;
  if (is_holding_datagrams_) return unsent_datagrams_.emplace_back(destination, size).second;
  return send_datagram(destination, size);
}

MutableByteSpan Process::send_datagram(const SocketAddress& destination, size_t size) {
  sent_byte_count_ += size;
  ++sent_datagram_count_;
  return network_.send_datagram(step_, location_, Location::from_address(destination), size);
}

}  // namespace viewcast::simulator
