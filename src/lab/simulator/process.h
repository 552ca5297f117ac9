// A simulated process with one UDP socket. It outlives the programs that start, stop and crash in it.
#pragma once

#include <memory>
#include <vector>

#include "lab/simulator/cpu_model.h"
#include "lab/simulator/program.h"
#include "lab/simulator/site_network.h"

namespace viewcast::simulator {

// What a paused process's socket holds before it drops datagrams.
inline constexpr size_t kSocketBufferSize = 4 << 20;

class Process final : public DatagramSink {
 public:
  // `step` is the site's current step.
  Process(Location location, SiteNetwork& network, const Step& step, const scenario::SiteClock& clock)
      : location_(location), network_(network), step_(step), clock_(clock) {}
  ~Process() override { kill_program(); }

  // Replaces a program that is still running. A client gets a new port with each start.
  void start_program(ProgramEnvironment environment);
  void kill_program();
  void terminate_program();
  // Pauses may overlap, so they are counted.
  void add_pauses(int count_change);
  // Holds back the datagrams that the program sends until release_datagrams, which stands for the system call.
  void hold_datagrams() { is_holding_datagrams_ = true; }
  void release_datagrams();
  // Makes get_send_delay return the time since the last advance_program.
  void record_send_delay();

  void deliver_datagram(Datagram& datagram);
  // Passes the oldest max_count queued datagrams to the program.
  void receive_datagrams(bool has_arrival_times, size_t max_count = SIZE_MAX);
  // Returns the step of the program's next timer, if it has one.
  std::optional<Step> advance_program();
  void record_cpu_load(double busy_share);

  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) override;
  [[nodiscard]] Duration get_send_delay() const override { return send_delay_; }
  [[nodiscard]] Duration get_receive_delay() const override;
  void set_liveness_notices(const std::vector<LivenessNotice>& notices) override { liveness_notices_ = notices; }
  // They leave at once, also while other datagrams are held back.
  void send_liveness_notices();

  // Null while no program runs, or if it is a client.
  [[nodiscard]] const Gateway* get_gateway() const { return program_ ? program_->get_gateway() : nullptr; }
  [[nodiscard]] const Edge* get_edge() const { return program_ ? program_->get_edge() : nullptr; }
  [[nodiscard]] bool is_paused() const { return pause_count_ > 0; }
  // Whether a datagram or a signal awaits the next turn.
  [[nodiscard]] bool has_pending_event() const { return is_running() && (has_signal_ || !received_datagrams_.empty()); }
  [[nodiscard]] bool has_pending_datagram() const { return is_running() && !received_datagrams_.empty(); }
  [[nodiscard]] size_t get_queued_byte_count() const { return received_byte_count_; }
  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const;
  [[nodiscard]] Duration get_min_turn_interval() const {
    return program_ ? program_->get_endpoint().get_min_turn_interval() : 0us;
  }
  [[nodiscard]] uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  [[nodiscard]] uint64_t get_sent_datagram_count() const { return sent_datagram_count_; }
  [[nodiscard]] const ProcessWork& get_work() const { return work_; }

 private:
  [[nodiscard]] bool is_running() const { return program_ && !is_paused(); }
  void clear_socket();
  MutableByteSpan send_datagram(const SocketAddress& destination, size_t size);

  Location location_;
  SiteNetwork& network_;
  const Step& step_;
  const scenario::SiteClock& clock_;
  int pause_count_ = 0;
  bool is_holding_datagrams_ = false;
  bool has_signal_ = false;  // The program was started, resumed or told to stop since it last advanced.
  Duration endpoint_time_ = step_ * kStepDuration;  // The latest true time that was passed to the program.
  Duration send_delay_{};
  std::vector<std::pair<SocketAddress, ByteVector>> unsent_datagrams_;
  std::vector<LivenessNotice> liveness_notices_;
  bool is_socket_open_ = false;
  bool is_terminating_ = false;
  std::vector<Datagram> received_datagrams_;
  size_t received_byte_count_ = 0;  // Of received_datagrams_.
  uint64_t sent_byte_count_ = 0;
  uint64_t sent_datagram_count_ = 0;
  ProcessWork work_;
  DatagramBuffer discarded_buffer_;
  ByteVector reference_snapshot_;
  std::vector<DataEpochRecord> epoch_records_;
  std::unique_ptr<Program> program_;
};

}  // namespace viewcast::simulator
