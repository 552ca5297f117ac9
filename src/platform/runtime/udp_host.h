// Drives one Endpoint with one UDP socket and the process clock.
//
// Each turn of the loop waits for a datagram, a posted task or the endpoint's timer; hands over the received datagrams
// with their kernel timestamps; runs the tasks; calls advance; and sends the queued datagrams, each train in one
// segmentation-offload operation. Datagrams are never fragmented.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/base/endpoint.h"

namespace viewcast {

inline constexpr Duration kRelayTurnInterval = 2ms;

struct UdpHostConfig {
  // The default, [::]:0, takes a free port on every IPv4 and IPv6 address. A socket bound to an IPv4 address reaches
  // only IPv4 peers.
  SocketAddress listen_address;
  // Requested for each direction; the kernel may grant less (net.core.rmem_max, net.core.wmem_max).
  size_t socket_buffer_size = size_t{8} << 20;
  // Off only to measure a receiver whose network interface does not coalesce datagrams.
  bool is_receive_offload_enabled = true;
  // Under sustained load the loop turns once per interval, which delays datagrams, tasks and timers by up to that much,
  // or more on an overloaded machine; see turn_limiter.h. Gateways use kRelayTurnInterval. Clients, whose timers decide
  // presentation, use 0.
  Duration busy_turn_interval{};
  uint8_t dscp = 0;  // The differentiated services code point of every datagram, 0 to 63.
  // For a wildcard listener. A NAT or firewall drops a reply from another address than the one that its peer dialed.
  bool should_reply_from_dialed_address = false;
};

struct UdpHostCounters {
  uint64_t received_datagram_count = 0;
  uint64_t received_byte_count = 0;
  uint64_t receive_drop_count = 0;  // Trains and datagrams that the kernel dropped at a full socket buffer.
  uint64_t sent_datagram_count = 0;
  uint64_t sent_byte_count = 0;
  uint64_t send_drop_count = 0;  // Datagrams that the kernel refused: too large, no route or a full buffer.
};

// Only the functions marked thread-safe may be called from another thread while run_endpoint runs.
class UdpHost final : public DatagramSink {
 public:
  using Task = std::function<void(TimePoint now)>;
  static constexpr size_t kMaxPendingTaskCount = 65'536;

  // Throws InputError, naming the address and the cause, if the socket cannot be bound.
  explicit UdpHost(const UdpHostConfig& config);
  ~UdpHost() override;

  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) override;
  [[nodiscard]] Duration get_send_delay() const override;
  [[nodiscard]] Duration get_receive_delay() const override;
  void set_liveness_notices(const std::vector<LivenessNotice>& notices) override;
  uint16_t open_fallback_socket(TimePoint now) override;
  void record_dial_response(const SocketAddress& address) override;

  // After request_stop, runs the waiting tasks, calls advance, sends its datagrams and returns. May be called again.
  void run_endpoint(Endpoint& endpoint);
  // Thread-safe.
  void request_stop();
  // Thread-safe. Runs `task` on the loop's thread, in order of posting, before the next advance. Returns false, and
  // drops the task, if kMaxPendingTaskCount tasks are waiting or the queue is closed.
  bool post_task(Task task);
  // The same for a task that must not be lost. It ignores kMaxPendingTaskCount, so the caller must bound their number.
  void post_required_task(Task task);
  // Thread-safe. Drops the waiting tasks and all later ones, so that no thread waits for a loop that has ended.
  void close_task_queue();
  // Thread-safe. Makes the loop call advance soon.
  void request_advance();
  // Thread-safe. The same without a wakeup: if the loop is idle, the calling thread receives, advances and sends.
  void run_turn();
  // Runs `handler` on the loop's thread when the process gets `signal_number`. Call it before the process starts any
  // thread, because it blocks the signal and threads inherit that.
  void set_signal_handler(int signal_number, Task handler);

  // Thread-safe.
  [[nodiscard]] SocketAddress get_local_address() const;
  // What the kernel granted, in the units of socket_buffer_size.
  [[nodiscard]] size_t get_receive_buffer_size() const;
  [[nodiscard]] UdpHostCounters get_counters() const;
  // How long the loop has waited between its turns, in total.
  [[nodiscard]] Duration get_idle_time() const;
  // Of the cores that the process may use, in the last half second. Measured only with a busy_turn_interval.
  [[nodiscard]] double get_core_idle_share() const;
  // A sentence for each optional socket option that the kernel refused, with its name and the consequence.
  [[nodiscard]] std::vector<std::string> get_missing_features() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
