// A studio with two gateways and two production publishers, whose frames reach a viewer of site 2 through site 1. Its
// gateways have disks.
#pragma once

#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "core/privacy/air_switch.h"
#include "sdk/client/publisher_endpoint.h"

namespace viewcast::gateway_test {

// Dials the first gateway_count gateways of site 0.
inline ClientHost make_client_host(Node& node, Duration start_time, uint64_t seed, size_t gateway_count = 2) {
  node.true_time = start_time;
  return {.get_time = [&node] { return node.get_time(); },
          .sink = &node,
          .security = node.security.get(),
          .gateway_addresses = make_config(0, 0, gateway_count).site_gateways,
          .seed = seed};
}

struct CameraNode final : Node {
  CameraNode(const SocketAddress& node_address, uint16_t camera_index, Duration start_time, uint64_t seed)
      : CameraNode(node_address, camera_index, start_time, 2, 1, seed) {}
  CameraNode(const SocketAddress& node_address, uint16_t camera_index, Duration start_time, size_t gateway_count,
             size_t layer_count, uint64_t seed)
      : Node(node_address, {Role::kCamera, make_site_name(0), camera_index}, seed * 7919ms),
        publisher(make_client_host(*this, start_time, seed, gateway_count), make_options(layer_count)),
        layers(layer_count) {}

  static viewcast_publisher_options make_options(size_t layer_count) {
    static constexpr std::array kUtilities{0.25, 1.0};
    viewcast_publisher_options options{};
    if (layer_count > 1) {
      options.layer_utilities = kUtilities.data();
      options.layer_count = layer_count;
    }
    return options;
  }

  Endpoint& get_endpoint() override { return publisher; }
  void publish_frame() {
    const ByteVector payload(2000);
    std::ranges::fill(
        layers, viewcast_layer{
                    .payload = payload.data(), .payload_size = payload.size(), .is_keyframe = sends_upper_keyframes});
    layers.front().is_keyframe = sends_keyframes;
    publisher.publish_frame(publisher.get_api_time_us(), 0, 0, layers);
  }

  PublisherEndpoint publisher;
  std::vector<viewcast_layer> layers;
  bool sends_keyframes = true;
  bool sends_upper_keyframes = true;
};

// The parameter is site.starts_off_air.
class AirStudioTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kFrameCount = 30;
  static constexpr Duration kDiskStep = 10ms;
  using Counts = std::array<size_t, 2>;

  AirStudioTest() {
    network_.is_reachable = [this](const SocketAddress& source, const SocketAddress& destination) {
      if (cut_paths_.contains({source, destination}) || cut_paths_.contains({destination, source})) return false;
      const auto relay_ip = make_address(1, 0).ip;
      return source.ip == destination.ip || source.ip == relay_ip || destination.ip == relay_ip;
    };
    network_.start_gateway(1, make_config(1))
        .gateway.set_frame_observer(
            [this](TimePoint /*now*/, const FrameInfo& info) { ++relayed_counts_.at(info.track.camera_index); });
    GatewayConfig config = make_config(2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    remote_viewer_ = &connect_viewer(network_.start_gateway(2, config), 2);
    restart_studio();
    run_for(3s);
  }

  static SocketAddress get_camera_address(size_t index) { return make_address(0, 10 + index); }
  AirSwitch& get_air_switch(size_t index) { return gateways_.at(index)->gateway.get_air_switch(); }
  void cut_siblings() { cut_paths_.emplace(make_address(0, 0), make_address(0, 1)); }
  void cut_camera(size_t camera_index, const std::vector<size_t>& gateway_indexes = {0, 1}) {
    for (const size_t index : gateway_indexes)
      cut_paths_.emplace(get_camera_address(camera_index), make_address(0, index));
  }

  void restart_gateway(uint16_t index) {
    GatewayConfig config = make_config(0, index, 2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    config.starts_off_air = GetParam();
    GatewayNode& node = network_.start_gateway(0, config);
    gateways_.at(index) = &node;
    node.gateway.set_expected_cameras({0, 1});
    get_air_switch(index).restore_ledger(node.get_time(), disks_.at(index));
  }

  void restart_camera(uint16_t index) {
    cameras_.at(index) = &network_.add_node<CameraNode>(get_camera_address(index), index, remote_viewer_->true_time);
  }

  // Packets in flight are lost, as in a power cut.
  void restart_studio() {
    for (const uint16_t index : {0, 1}) {
      restart_gateway(index);
      restart_camera(index);
    }
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kDiskStep) {
      network_.run_for(std::min(kDiskStep, duration - elapsed));
      for (const size_t index : {0, 1}) {
        const auto ledger = get_air_switch(index).take_unsaved_ledger();
        if (ledger && index != failed_disk_index_) {
          get_air_switch(index).mark_stored(gateways_.at(index)->get_time(), disks_.at(index) = *ledger);
        }
      }
    }
  }

  ScriptedPeer& connect_viewer(const Node& gateway, size_t site_index) {
    ScriptedPeer& viewer = network_.connect_peer(gateway, {Role::kViewer, make_site_name(site_index), 0, "wall"});
    viewer.send_state(Topic::kViewRequest,
                      ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0), make_stream(0, 1)}});
    return viewer;
  }

  AirOutcome run_command(size_t gateway_index, bool is_off_air, std::optional<uint16_t> camera_index = {}) {
    AirSwitch& air_switch = get_air_switch(gateway_index);
    const AirReceipt receipt =
        air_switch.apply_command(gateways_.at(gateway_index)->get_time(), is_off_air, camera_index);
    run_for(2 * kDiskStep);
    confirmation_ = air_switch.get_confirmation(receipt);
    return judge_confirmation(confirmation_, is_off_air);
  }

  void confirm_command(size_t gateway_index, bool is_off_air, std::optional<uint16_t> camera_index = {}) {
    EXPECT_EQ(run_command(gateway_index, is_off_air, camera_index), AirOutcome::kConfirmed);
  }

  // Returns how many frames of each camera have reached the relay since the previous call.
  Counts publish_frames(size_t frame_count = kFrameCount) {
    remote_viewer_->frame_counts.clear();
    for (size_t count = 0; count < frame_count; ++count) {
      for (CameraNode* camera : cameras_) camera->publish_frame();
      run_for(67ms);
    }
    return std::exchange(relayed_counts_, {});
  }

  Counts publish_after_settling() {
    publish_frames(3 * kFrameCount);
    return publish_frames();
  }

  [[nodiscard]] StreamStatus get_remote_status(size_t camera_index) const {
    return remote_viewer_->find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(camera_index);
  }

  GatewayNetwork network_;
  std::set<std::pair<SocketAddress, SocketAddress>> cut_paths_;
  std::array<GatewayNode*, 2> gateways_{};
  std::array<CameraNode*, 2> cameras_{};
  ScriptedPeer* remote_viewer_ = nullptr;
  Counts relayed_counts_{};
  std::array<AirLedger, 2> disks_;
  std::optional<size_t> failed_disk_index_;
  AirConfirmation confirmation_;  // Of the last command.
};

}  // namespace viewcast::gateway_test
