#include "core/capacity/test_network.h"

#include <gtest/gtest.h>

namespace viewcast::testing {
namespace {

constexpr Duration kFramePeriod = 66667us;
constexpr Duration kDeadline = 300ms;
constexpr Duration kMaxQueueTime = 100ms;
constexpr Duration kHeartbeatInterval = 250ms;
constexpr int64_t kPacketSize = 1500;
constexpr size_t kControlHeaderSize = 52;
constexpr double kAdmittedShare = 0.985;

network_model::Route make_route(size_t source_index, size_t destination_index) {
  return {.source_index = static_cast<uint32_t>(source_index),
          .destination_index = static_cast<uint32_t>(destination_index)};
}

Duration to_duration(network_model::Time time) {
  return std::chrono::ceil<Duration>(time);
}

}  // namespace

scenario::Scenario make_mesh(size_t site_count, double site_mbps, const scenario::LinkSettings& link) {
  scenario::Scenario scenario;
  for (size_t index = 0; index < site_count; ++index) {
    scenario.sites.push_back({.name = std::to_string(index), .uplink_mbps = site_mbps, .downlink_mbps = site_mbps});
    for (size_t other = 0; other < index; ++other)
      scenario.links.push_back({.site_indexes = {other, index}, .settings = link});
  }
  return scenario;
}

void add_link_event(scenario::Scenario& scenario, double time_s, size_t peer_index,
                    double scenario::LinkSettings::* field, double value) {
  const scenario::SetLink change{.site_indexes = {0, peer_index}, .change = {{{field, value}}}, .is_one_way = true};
  scenario.events.push_back({.time_s = time_s, .action = change});
}

TestNetwork::TestNetwork(const scenario::Scenario& scenario, const NetworkOptions& options)
    : scenario_(scenario), options_(options), model_(scenario), random_(scenario.seed), sites_(scenario.sites.size()) {
  for (size_t index = 0; index < sites_.size(); ++index) {
    sites_[index].controller = std::make_unique<CapacityController>(CapacityConfig{
        .uplink_capacity = BitRate::from_mbps(scenario.sites[index].uplink_mbps * scenario.rate_scale),
        .downlink_capacity = BitRate::from_mbps(scenario.sites[index].downlink_mbps * scenario.rate_scale),
        .uplink_limit = options.uplink_limit,
        .seed = random_.draw_bits()});
    schedule_wake(index, now_);
  }
  for (const scenario::Link& link : scenario.links) {
    for (size_t side = 0; side < 2; ++side) {
      const size_t source_index = link.site_indexes.at(side);
      const size_t destination_index = link.site_indexes.at(1 - side);
      CapacityController& controller = get_controller(source_index);
      const PathId path = controller.add_path(get_local_time(source_index),
                                              PeerId{static_cast<uint32_t>(destination_index)}, options.path_kind);
      controller.set_peer_site(path, make_site_id(scenario.sites[destination_index].name));
      controller.set_probing(path, options.is_probing_enabled);
      sites_[source_index].peers[destination_index] = {.path = path, .packet_number = options.first_packet_number};
    }
  }
  schedule_action(0s, [this] { capture_frames(); });
}

void TestNetwork::run_until(double time_s, const std::function<void()>& observe) {
  while (now_ < from_seconds(time_s)) {
    const Duration end_time = std::min<Duration>(now_ + 50ms, from_seconds(time_s));
    while (actions_.begin()->first <= end_time) {
      const auto node = actions_.extract(actions_.begin());
      now_ = node.key();
      node.mapped()();
    }
    now_ = end_time;
    if (observe) observe();
  }
}

void TestNetwork::reset_statistics() {
  model_.reset_statistics(now_);
  for (Site& site : sites_) {
    for (auto& [index, peer] : site.peers) {
      peer.flow = {.demand = peer.flow.demand,
                   .admitted_count = peer.flow.admitted_count,
                   .has_spread_phases = peer.flow.has_spread_phases};
    }
  }
}

PathEstimate TestNetwork::get_estimate(size_t source_index, size_t destination_index) {
  return get_controller(source_index).get_path_estimate(get_path(source_index, destination_index));
}

double TestNetwork::get_link_mbps(size_t source_index, size_t destination_index) {
  return get_estimate(source_index, destination_index).capacity.to_mbps() / scenario_.rate_scale;
}

double TestNetwork::get_uplink_mbps(size_t site_index) {
  return get_controller(site_index).get_uplink_capacity().to_mbps() / scenario_.rate_scale;
}

double TestNetwork::get_downlink_mbps(size_t site_index) {
  return get_controller(site_index).get_downlink_capacity().to_mbps() / scenario_.rate_scale;
}

TimePoint TestNetwork::get_local_time(size_t site_index) const {
  const double skew = site_index % 2 == 0 ? 100e-6 : -100e-6;
  return TimePoint{from_seconds((to_seconds(now_) * (1 + skew)) + (1000.0 * static_cast<double>(site_index + 1)))};
}

const network_model::Link& TestNetwork::get_link(size_t source_index, size_t destination_index) const {
  return *model_.find_link(make_route(source_index, destination_index));
}

void TestNetwork::schedule_wake(size_t site_index, Duration time) {
  Site& site = sites_[site_index];
  time = std::max(time, site.resume_time);
  if (time >= site.wake_time) return;
  site.wake_time = time;
  schedule_action(time, [this, site_index, time] {
    if (sites_[site_index].wake_time == time) advance_site(site_index);
  });
}

void TestNetwork::admit_streams() {
  std::vector<double> uplinks_mbps;
  std::vector<double> downlinks_mbps;
  const bool is_remote = options_.path_kind == PathKind::kRemote;
  for (size_t index = 0; index < sites_.size(); ++index) {
    uplinks_mbps.push_back(is_remote ? get_uplink_mbps(index) * kAdmittedShare : 1e9);
    downlinks_mbps.push_back(is_remote ? get_downlink_mbps(index) * kAdmittedShare : 1e9);
  }
  std::map<Flow*, int> counts;
  for (int round = 1, previous_total = -1, total = 0; total > previous_total; ++round) {
    previous_total = total;
    for (size_t source = 0; source < sites_.size(); ++source) {
      for (auto& [destination, peer] : sites_[source].peers) {
        if (round > peer.flow.demand || round * kStreamMbps > get_link_mbps(source, destination) * kAdmittedShare ||
            std::min(uplinks_mbps[source], downlinks_mbps[destination]) < kStreamMbps) {
          continue;
        }
        uplinks_mbps[source] -= kStreamMbps;
        downlinks_mbps[destination] -= kStreamMbps;
        counts[&peer.flow] = round;
        ++total;
      }
    }
  }
  for (Site& site : sites_) {
    for (auto& [destination, peer] : site.peers) {
      counts[&peer.flow] = std::max(counts[&peer.flow], peer.flow.min_admitted_count);
      if (peer.flow.admitted_count != counts[&peer.flow]) ++peer.flow.admission_change_count;
      peer.flow.admitted_count = counts[&peer.flow];
    }
  }
}

void TestNetwork::capture_frames() {
  schedule_action(now_ + kFramePeriod, [this] { capture_frames(); });
  admit_streams();
  const double mean_size = BitRate::from_mbps(kStreamMbps * scenario_.rate_scale).get_byte_count(kFramePeriod);
  for (size_t source = 0; source < sites_.size(); ++source) {
    for (auto& [destination, peer] : sites_[source].peers) {
      for (int rank = 1; rank <= peer.flow.admitted_count; ++rank) {
        const auto size = static_cast<int64_t>(mean_size * random_.draw_uniform(0.9, 1.1));
        const double phase =
            peer.flow.has_spread_phases ? Random((source * 1000 + destination) * 100 + rank).draw_uniform() : 0;
        const Duration time = now_ + from_seconds(to_seconds(kFramePeriod) * phase);
        const auto frame = std::make_shared<FrameRecord>(FrameRecord{&peer.flow, time, rank, size, size});
        schedule_action(time, [this, source, frame, destination_index = destination] {
          sites_[source].frames.emplace(frame->rank, std::pair{destination_index, frame});
          schedule_wake(source, now_);
        });
        schedule_action(time + kDeadline, [this, frame] { expire_frame(frame); });
      }
    }
  }
}

void TestNetwork::expire_frame(const FramePointer& frame) {
  ++frame->flow->frame_count;
  if (frame->missing_size == 0) {
    ++frame->flow->on_time_frame_count;
  } else if (frame->rank == 1) {
    ++frame->flow->top_stream_miss_count;
  }
}

void TestNetwork::advance_site(size_t site_index) {
  Site& site = sites_[site_index];
  site.wake_time = Duration::max();
  if (now_ < site.resume_time) return schedule_wake(site_index, site.resume_time);
  const TimePoint local_time = get_local_time(site_index);
  while (const std::optional<PeerId> peer = site.controller->poll_due_feedback(local_time)) {
    send_feedback(site_index, static_cast<size_t>(*peer));
  }
  for (auto& [destination, peer] : site.peers) {
    if (now_ - peer.send_time >= kHeartbeatInterval) send_feedback(site_index, destination);
  }
  TimePoint next_time = local_time + 50ms;
  send_frames(site_index, next_time);
  while (const std::optional<ProbeRequest> probe = site.controller->poll_probe(local_time)) {
    for (size_t size = 0; size < probe->byte_count; size += kPacketSize) {
      send_packet({site_index, static_cast<size_t>(probe->peer), 0, kPacketSize, PacketKind::kProbe});
    }
  }
  next_time = std::min(next_time, site.controller->get_next_poll_time());
  ASSERT_GT(next_time, local_time);
  const Duration wake_delay = from_seconds(random_.draw_uniform(0, to_seconds(options_.max_wake_delay)));
  schedule_wake(site_index, now_ + (next_time - local_time) + wake_delay + 1us);
}

void TestNetwork::send_frames(size_t site_index, TimePoint& next_time) {
  Site& site = sites_[site_index];
  const TimePoint local_time = get_local_time(site_index);
  for (auto entry = site.frames.begin(); entry != site.frames.end();) {
    const auto& [destination, frame] = entry->second;
    const PathId path = get_path(site_index, destination);
    const bool is_stale = frame->unsent_size == frame->missing_size && now_ - frame->capture_time > kMaxQueueTime;
    auto allowance = is_stale ? 0 : static_cast<int64_t>(site.controller->get_send_allowance(local_time, path));
    for (; allowance > 0 && frame->unsent_size > 0; allowance -= kPacketSize) {
      const int64_t size = std::min(frame->unsent_size, kPacketSize);
      frame->unsent_size -= size;
      send_packet({site_index, destination, 0, static_cast<size_t>(size), PacketKind::kFrame, frame});
    }
    if (is_stale || frame->unsent_size == 0) {
      entry = site.frames.erase(entry);
    } else if (const TimePoint time = site.controller->get_next_send_time(local_time, path); time > local_time) {
      next_time = std::min(next_time, time);
      ++entry;
    }
  }
}

void TestNetwork::send_feedback(size_t source_index, size_t destination_index) {
  ByteVector block(kMaxFeedbackSize);
  block.resize(get_controller(source_index)
                   .write_feedback(get_local_time(source_index), get_path(source_index, destination_index), block));
  send_packet({source_index, destination_index, 0, kControlHeaderSize + block.size(), PacketKind::kControl, nullptr,
               block, std::exchange(get_peer(source_index, destination_index).gaps, {})});
}

void TestNetwork::send_packet(Packet packet) {
  Peer& peer = get_peer(packet.source_index, packet.destination_index);
  packet.number = peer.packet_number++;
  peer.send_time = now_;
  if (packet.kind == PacketKind::kProbe) peer.flow.probe_byte_count += static_cast<double>(packet.wire_size);
  if (packet.kind == PacketKind::kControl) peer.flow.control_byte_count += static_cast<double>(packet.wire_size);
  get_controller(packet.source_index)
      .record_sent_packet(get_local_time(packet.source_index), peer.path, packet.number, packet.wire_size, packet.kind);
  const network_model::Route route = make_route(packet.source_index, packet.destination_index);
  const size_t payload_size = packet.wire_size - std::min(packet.wire_size, network_model::kIpAndUdpHeaderSize);
  const network_model::Transit transit = model_.send_packet(now_, route, payload_size);
  if (transit.copy_count == 0) return;
  const Duration arrival_time = skip_router_stall(packet.source_index, to_duration(transit.arrival_time));
  schedule_action(arrival_time, [this, route, payload_size, packet = std::move(packet)] {
    if (const auto time = model_.receive_packet(now_, route, payload_size)) {
      const Duration delivery_time = skip_router_stall(packet.destination_index, to_duration(*time));
      schedule_action(std::max(delivery_time, sites_[packet.destination_index].resume_time),
                      [this, packet] { deliver_packet(packet); });
    }
  });
}

Duration TestNetwork::skip_router_stall(size_t site_index, Duration time) const {
  if (options_.max_router_stall == 0us) return time;
  const Duration interval = options_.router_stall_interval;
  const Duration interval_start = time - ((time + 1h) % interval);
  Random random((static_cast<uint64_t>(interval_start.count()) * sites_.size()) + site_index + (scenario_.seed << 40U));
  const Duration duration = from_seconds(random.draw_uniform(0, to_seconds(options_.max_router_stall)));
  const Duration start_time = interval_start + from_seconds(random.draw_uniform(0, to_seconds(interval - duration)));
  return time < start_time ? time : std::max(time, start_time + duration);
}

void TestNetwork::deliver_packet(const Packet& packet) {
  CapacityController& controller = get_controller(packet.destination_index);
  const TimePoint local_time = get_local_time(packet.destination_index);
  const PathId path = get_path(packet.destination_index, packet.source_index);
  controller.record_received_packet(local_time, path, packet.number, packet.wire_size, packet.kind);
  Peer& peer = get_peer(packet.destination_index, packet.source_index);
  const uint64_t expected_number = std::exchange(peer.next_received_number, packet.number + 1).value_or(packet.number);
  if (packet.number > expected_number) peer.gaps.emplace_back(expected_number, packet.number - expected_number);
  for (const auto& [first_number, count] : packet.gaps) controller.record_lost_packets(path, first_number, count);
  if (!packet.feedback.empty()) {
    ASSERT_TRUE(controller.read_feedback(local_time, path, packet.feedback));
  }
  if (packet.frame != nullptr) {
    packet.frame->missing_size -= static_cast<int64_t>(packet.wire_size);
    packet.frame->flow->received_byte_count += static_cast<double>(packet.wire_size);
  }
  schedule_wake(packet.destination_index,
                now_ + std::clamp<Duration>(controller.get_next_poll_time() - local_time, 0us, 1s));
}

}  // namespace viewcast::testing
