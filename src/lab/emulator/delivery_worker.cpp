#include "lab/emulator/delivery_worker.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace viewcast::emulator {
namespace {

constexpr int kThreadNiceness = -15;
constexpr Time kIdleInterval = 1s;
// With its trailer, a full-sized packet exceeds this payload of a 1,500-byte MTU. The kernel fragments such a datagram,
// but refuses a train of them.
constexpr size_t kMaxUnfragmentedSize = 1472;

constexpr auto kIsLater = [](const Packet& first, const Packet& second) {
  return first.time != second.time ? first.time > second.time : first.sequence > second.sequence;
};

size_t count_train_packets(std::span<const Packet> packets) {
  const Packet& first = packets.front();
  if (first.is_to_other_machine && first.size > kMaxUnfragmentedSize) return 1;
  const size_t max_length = std::min({packets.size(), kMaxTrainLength, kMaxTrainSize / first.size});
  size_t length = 1;
  while (length < max_length && packets[length - 1].size == first.size && packets[length].size <= first.size &&
         packets[length].socket == first.socket && packets[length].destination == first.destination) {
    ++length;
  }
  return length;
}

}  // namespace

void configure_emulator_thread(const char* name) {
  prctl(PR_SET_NAME, name);
  prctl(PR_SET_TIMERSLACK, 1UL);
  setpriority(PRIO_PROCESS, gettid(), kThreadNiceness);
}

DeliveryWorker::DeliveryWorker(const scenario::Scenario& scenario, RunClock clock)
    : clock_(clock),
      model_(scenario),
      warmup_end_time_(from_seconds(scenario.warmup_s)),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void DeliveryWorker::submit_packets(std::vector<Packet>& packets) {
  if (packets.empty()) return;
  const Time earliest_time = std::ranges::min_element(packets, {}, &Packet::time)->time;
  std::unique_lock lock(mutex_);
  std::ranges::move(packets, std::back_inserter(inbox_));
  const bool is_earlier = earliest_time < wake_time_;
  wake_time_ = std::min(wake_time_, earliest_time);
  lock.unlock();
  if (is_earlier) inbox_changed_.notify_one();
  packets.clear();
}

void DeliveryWorker::stop() {
  thread_ = {};
}

void DeliveryWorker::run_loop(const std::stop_token& stop_token) {
  configure_emulator_thread("emulator-send");
  std::vector<Packet> submitted_packets;
  Time tick_time = clock_.read_precise_time();
  while (!stop_token.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      wake_time_ = std::min(wake_time_, heap_.empty() ? tick_time + kIdleInterval : heap_.front().time);
      const Time planned_time = wake_time_;
      const auto steady_time = clock_.to_steady_time(std::max(planned_time, tick_time + kTickInterval));
      if (inbox_changed_.wait_until(lock, stop_token, steady_time, [&] { return wake_time_ < planned_time; })) continue;
      submitted_packets.swap(inbox_);
      wake_time_ = Time::max();
    }
    for (Packet& packet : submitted_packets) push_packet(std::move(packet));
    submitted_packets.clear();
    tick_time = clock_.read_precise_time();
    collect_due_packets(tick_time);
    send_due_packets();
  }
}

void DeliveryWorker::push_packet(Packet packet) {
  packet.sequence = next_sequence_++;
  heap_.push_back(std::move(packet));
  std::ranges::push_heap(heap_, kIsLater);
}

void DeliveryWorker::collect_due_packets(Time now) {
  while (!heap_.empty() && heap_.front().time <= now) {
    std::ranges::pop_heap(heap_, kIsLater);
    Packet packet = std::move(heap_.back());
    heap_.pop_back();
    if (packet.passes_downlink) {
      pass_downlink(std::move(packet));
    } else {
      due_packets_.push_back(std::move(packet));
    }
  }
}

void DeliveryWorker::pass_downlink(Packet packet) {
  if (model_time_ < warmup_end_time_ && packet.time >= warmup_end_time_) model_.reset_statistics(packet.time);
  model_time_ = std::max(model_time_, packet.time);
  model_.apply_events(model_time_);
  const std::optional<Time> delivery_time = model_.receive_packet(packet.time, packet.route, packet.size);
  if (!delivery_time) return;
  packet.time = *delivery_time;
  packet.passes_downlink = false;
  push_packet(std::move(packet));
}

void DeliveryWorker::send_due_packets() {
  std::ranges::stable_sort(due_packets_, {}, [](const Packet& packet) {
    return std::pair(packet.destination.port, packet.socket->get_descriptor());
  });
  for (std::span<const Packet> packets = due_packets_; !packets.empty();) {
    const size_t length = count_train_packets(packets);
    send_train(packets.first(length));
    packets = packets.subspan(length);
  }
  due_packets_.clear();
}

void DeliveryWorker::send_train(std::span<const Packet> train) {
  std::array<iovec, kMaxTrainLength> datagrams;
  std::ranges::transform(train, datagrams.begin(), [](const Packet& packet) {
    return iovec{const_cast<uint8_t*>(packet.bytes.get()), packet.size};
  });
  const Time now = clock_.read_precise_time();
  const bool is_sent =
      train.front().socket->send_train(train.front().destination, std::span(datagrams).first(train.size()));
  if (now < Time::zero()) return;
  if (!is_sent) statistics_.refused_packet_count += train.size();
  if (train.front().is_to_other_machine) return;
  ++statistics_.train_count;
  statistics_.packet_count += train.size();
  for (const Packet& packet : train) {
    const Time lateness = now - packet.time;
    statistics_.byte_count += packet.size;
    statistics_.max_lateness = std::max(statistics_.max_lateness, lateness);
    ++statistics_.lateness_histogram[std::min<size_t>(lateness / DeliveryStatistics::kBucketWidth,
                                                      DeliveryStatistics::kBucketCount - 1)];
  }
}

}  // namespace viewcast::emulator
