#include "lab/testbed/figure_source.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/view/stage_placement.h"
#include "core/wire/dancer_messages.h"
#include "daemon/config/gateway_file.h"
#include "lab/scenario/gateway_setup.h"
#include "platform/security/credential.h"
#include "sdk/volumetric/figure.h"
#include "sdk/volumetric/figure_camera.h"
#include "viewcast/rgbd.hpp"
#include "viewcast/tracks.hpp"

namespace viewcast::testbed {
namespace {

// Makes a payload unique even if the figure is out of sight.
constexpr size_t kMinPaddingSize = 16;
constexpr size_t kLayerCount = 3;

// A figure's payloads and positions are in its studio's coordinates, so that they move with the stage.
SiteLayout make_studio(const SiteLayout& site) {
  SiteLayout studio = make_stage_relative(site);
  studio.stage = {};
  studio.stage_yaw_radians = 0;
  return studio;
}

// Does nothing without ClientOptions::dancer_credential_file.
class DancerPublisher {
 public:
  DancerPublisher(const ClientOptions& options, SiteLayout site) : site_(std::move(site)) {
    if (options.dancer_credential_file.empty()) return;
    const auto bit_count = static_cast<uint32_t>(8 * encode_positions(0s).size());
    client_.emplace(ConnectionOptions{options.gateway_addresses, options.dancer_credential_file},
                    viewcast_track_client_options{.bits_per_second = bit_count * kMessagesPerSecond,
                                                  .messages_per_second = kMessagesPerSecond});
  }

  void publish_positions(Duration dance_time) {
    if (!client_ || client_->get_time_us() < next_time_us_) return;
    next_time_us_ = client_->get_time_us() + (1'000'000 / kMessagesPerSecond);
    const ByteVector payload = encode_positions(dance_time);
    // A camera goes on filming while its uplink has no room for the track.
    viewcast_track_client_publish_message(client_->get_handle(), payload.data(), payload.size(),
                                          client_->get_time_us());
  }

 private:
  static constexpr uint32_t kMessagesPerSecond = 5;

  [[nodiscard]] ByteVector encode_positions(Duration dance_time) const {
    const DancerPositions positions = move_dancers(site_, to_seconds(dance_time)).dancer_positions;
    ByteVector payload(kStageDancerTag.begin(), kStageDancerTag.end());
    std::ranges::transform(std::as_bytes(std::span(positions)), std::back_inserter(payload),
                           [](std::byte value) { return std::to_integer<uint8_t>(value); });
    return payload;
  }

  SiteLayout site_;
  std::optional<TrackClient> client_;
  int64_t next_time_us_ = 0;
};

class FigureSource final : public workload::PayloadSource {
 public:
  FigureSource(const ClientOptions& options, const SiteLayout& site, size_t camera_index, size_t layer_count,
               int image_height, uint64_t seed)
      : camera_(site, site.cameras.at(camera_index), layer_count, image_height),
        dancer_publisher_(options, site),
        padding_source_(seed) {}

  ByteSpan generate_payload(Duration capture_time, size_t target_size, bool is_keyframe) override {
    return generate_layers(capture_time, std::array{workload::LayerRequest{target_size, is_keyframe}}).front();
  }

  std::vector<ByteSpan> generate_layers(Duration capture_time,
                                        std::span<const workload::LayerRequest> layers) override {
    std::vector<size_t> max_sizes(layers.size());
    std::ranges::transform(layers, max_sizes.begin(), [](const workload::LayerRequest& layer) {
      return std::max(layer.target_size, kMinPaddingSize + 1) - kMinPaddingSize;
    });
    dancer_publisher_.publish_positions(capture_time);
    payloads_ = camera_.capture_layers(to_seconds(capture_time), max_sizes);
    std::vector<workload::LayerRequest> padding_requests(layers.size());
    for (size_t index = 0; index < layers.size(); ++index) {
      padding_requests[index].target_size =
          kMinPaddingSize + max_sizes[index] - std::min(max_sizes[index], payloads_[index].size());
    }
    const std::vector<ByteSpan> paddings = padding_source_.generate_layers(capture_time, padding_requests);
    for (size_t index = 0; index < layers.size(); ++index) {
      payloads_[index].insert(payloads_[index].end(), paddings[index].begin(), paddings[index].end());
    }
    return {payloads_.begin(), payloads_.end()};
  }

 private:
  FigureCamera camera_;
  DancerPublisher dancer_publisher_;
  workload::RandomPayloadSource padding_source_;
  std::vector<ByteVector> payloads_;
};

}  // namespace

PayloadSourceFactory make_figure_factory(const ClientOptions& options, int image_height) {
  return [options, image_height](const scenario::Scenario& scenario, const std::string& stream_name) {
    const scenario::Site& site = scenario.sites.at(scenario.find_source_site(stream_name).value());
    return std::make_unique<FigureSource>(
        options, make_studio(scenario::make_site_layout(site)), parse_stream_name(stream_name).value().camera_index,
        scenario.stream.list_layers().size(), image_height, scenario::derive_seed(scenario, "padding " + stream_name));
  };
}

void run_figure_camera(const ClientOptions& options, const std::filesystem::path& gateway_file, int image_height) {
  const SiteLayout site = make_studio(load_gateway_file(gateway_file).gateway.layout);
  const Identity identity = Credential::load_file(options.credential_file).get_identity();
  const auto layout = std::ranges::find(site.cameras, identity.index, &CameraLayout::camera_index);
  if (identity.role != Role::kCamera || identity.get_site_id() != make_site_id(site.site_name) ||
      layout == site.cameras.end()) {
    throw InputError(fmt::format("{}: {} is not among the [[cameras]] of {}", options.credential_file,
                                 format_identity(identity), gateway_file.string()));
  }
  FigureCamera camera(site, *layout, kLayerCount, image_height);
  Publisher publisher(
      {options.gateway_addresses, options.credential_file},
      viewcast_publisher_options{.layer_utilities = camera.get_layer_utilities().data(), .layer_count = kLayerCount});
  DancerPublisher dancer_publisher(options, site);
  while (true) {
    const int64_t tick_time_us = publisher.take_tick_us();
    publisher.wait_until(tick_time_us);
    const auto wall_time = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
    const Duration tick_age(publisher.get_time_us() - tick_time_us);
    dancer_publisher.publish_positions(wall_time - tick_age);
    const std::vector<ByteVector> payloads =
        camera.capture_layers(to_seconds(wall_time - tick_age), rgbd::get_advised_sizes(publisher));
    viewcast_rgbd_layers layers{.layer_count = payloads.size()};
    std::ranges::transform(payloads, layers.payloads, std::ranges::data);
    std::ranges::transform(payloads, layers.payload_sizes, std::ranges::size);
    rgbd::publish_layers(publisher, layers, tick_time_us, tick_time_us);
  }
}

}  // namespace viewcast::testbed
