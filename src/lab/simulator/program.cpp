#include "lab/simulator/program.h"

#include "core/base/error.h"
#include "core/clock/reference_reading.h"
#include "core/data_tracks/data_track_service.h"
#include "core/edge/edge.h"
#include "lab/scenario/gateway_setup.h"
#include "lab/simulator/datagram.h"
#include "lab/workload/client_options.h"
#include "lab/workload/synthetic_camera.h"
#include "lab/workload/synthetic_viewer.h"
#include "sdk/client/hosted_client.h"

namespace viewcast::simulator {
namespace {

SocketAddress resolve_gateway_address(size_t /*observer_index*/, size_t site_index, int gateway_index) {
  return Location{static_cast<uint16_t>(site_index), static_cast<uint16_t>(gateway_index), kGatewayPort}.to_address();
}

GatewayConfig make_config(const ProgramEnvironment& environment) {
  GatewayConfig config = make_gateway_config(*environment.scenario, environment.site_index, environment.identity.index,
                                             resolve_gateway_address);
  config.starts_off_air = environment.starts_off_air;
  return config;
}

class GatewayProgram final : public Program {
 public:
  explicit GatewayProgram(ProgramEnvironment environment)
      : environment_(std::move(environment)),
        gateway_(make_config(environment_), *environment_.security, *environment_.sink, environment_.seed) {
    gateway_.set_frame_observer(environment_.observe_frame);
    ByteVector& snapshot = *environment_.reference_snapshot;
    const TimePoint now = environment_.clock.to_local_time(environment_.workload_host.get_true_time());
    gateway_.get_data_tracks().restore_epochs(now, *environment_.epoch_records);
    gateway_.set_reference_store(now, snapshot,
                                 [&snapshot](ByteSpan bytes) { snapshot.assign(bytes.begin(), bytes.end()); });
  }

  Endpoint& get_endpoint() override { return gateway_; }
  Duration advance(Duration now) override {
    if (now >= next_reading_time_) read_reference(now);
    write_epochs(environment_.clock.to_local_time(now));
    return environment_.clock.to_true_time(gateway_.advance(environment_.clock.to_local_time(now)));
  }
  void record_cpu_load(double busy_share) override { gateway_.record_cpu_load({.busy_share = busy_share}); }
  void request_stop(Duration now) override { gateway_.request_stop(environment_.clock.to_local_time(now)); }
  [[nodiscard]] bool is_stopped() const override { return gateway_.is_stopped(); }
  [[nodiscard]] const Gateway* get_gateway() const override { return &gateway_; }

 private:
  void write_epochs(TimePoint now) {
    DataEpochStore& store = gateway_.get_data_tracks().get_epoch_store();
    if (auto records = store.start_write(now)) *environment_.epoch_records = std::move(*records);
    store.finish_write();
  }

  void read_reference(Duration now) {
    next_reading_time_ = now + kReferenceReadingInterval;
    const auto error_ms = environment_.scenario->sites[environment_.site_index].wall_clock_error_ms;
    if (!error_ms) return;
    gateway_.record_reference_reading({.local_time = environment_.clock.to_local_time(now),
                                       .reference_time = environment_.clock.to_wall_time(now),
                                       .error = from_milliseconds(*error_ms)});
  }

  ProgramEnvironment environment_;
  Gateway gateway_;
  Duration next_reading_time_ = Duration::min();
};

// After SIGTERM it drains until it is idle, for at most kMaxDrainTime.
class EdgeProgram final : public Program {
 public:
  explicit EdgeProgram(ProgramEnvironment environment)
      : environment_(std::move(environment)),
        edge_(make_config(), *environment_.security, *environment_.sink, environment_.seed) {}

  Endpoint& get_endpoint() override { return edge_; }
  Duration advance(Duration now) override {
    const TimePoint local_now = environment_.clock.to_local_time(now);
    if (stop_time_ && (edge_.is_idle() || now >= *stop_time_)) edge_.stop_edge(local_now);
    const TimePoint next_time = edge_.advance(local_now);
    return is_stopped() ? now : environment_.clock.to_true_time(next_time);
  }
  void request_stop(Duration now) override {
    edge_.start_draining();
    stop_time_ = now + kMaxDrainTime;
  }
  [[nodiscard]] bool is_stopped() const override { return edge_.get_state() == EdgeState::kStopped; }
  [[nodiscard]] const Edge* get_edge() const override { return &edge_; }

 private:
  static constexpr Duration kMaxDrainTime = 2s;

  [[nodiscard]] EdgeConfig make_config() const {
    EdgeConfig config = make_edge_config(*environment_.scenario, environment_.site_index, resolve_gateway_address);
    config.has_host_last_hops = false;
    return config;
  }

  ProgramEnvironment environment_;
  Edge edge_;
  std::optional<Duration> stop_time_;
};

class CameraProgram final : public Program {
 public:
  explicit CameraProgram(ProgramEnvironment environment)
      : environment_(std::move(environment)),
        publisher_(create_hosted_publisher(
                       make_client_host(environment_),
                       workload::PublisherOptions(*environment_.scenario, environment_.site_index).get_options()),
                   viewcast_publisher_destroy),
        camera_(*environment_.scenario,
                format_stream_name(environment_.scenario->sites[environment_.site_index], environment_.identity.index),
                publisher_.get(), environment_.workload_host) {}

  Endpoint& get_endpoint() override { return viewcast::get_endpoint(*publisher_); }
  Duration advance(Duration now) override {
    if (now >= next_camera_time_) next_camera_time_ = camera_.advance();
    const TimePoint next_time = get_endpoint().advance(environment_.clock.to_local_time(now));
    return std::min(next_camera_time_, environment_.clock.to_true_time(next_time));
  }

 private:
  ProgramEnvironment environment_;
  std::unique_ptr<viewcast_publisher, decltype(&viewcast_publisher_destroy)> publisher_;
  workload::SyntheticCamera camera_;
  Duration next_camera_time_ = Duration::min();
};

class ViewerProgram final : public Program {
 public:
  ViewerProgram(ProgramEnvironment environment, size_t viewer_index)
      : environment_(std::move(environment)),
        handle_(create_hosted_viewer(make_client_host(environment_),
                                     workload::make_viewer_options(environment_.scenario->viewers[viewer_index])),
                viewcast_viewer_destroy),
        viewer_(*environment_.scenario, viewer_index, handle_.get(), environment_.workload_host) {}

  Endpoint& get_endpoint() override { return viewcast::get_endpoint(*handle_); }
  Duration advance(Duration now) override {
    const TimePoint local_now = environment_.clock.to_local_time(now);
    TimePoint next_time = get_endpoint().advance(local_now);
    if (now >= next_viewer_time_ || get_poll_time() <= local_now) {
      next_viewer_time_ = viewer_.advance();
      next_time = get_endpoint().advance(local_now);
    }
    return std::min(next_viewer_time_, environment_.clock.to_true_time(std::min(next_time, get_poll_time())));
  }

 private:
  TimePoint get_poll_time() { return viewer_.is_paused() ? kNever : get_next_poll_time(*handle_); }

  ProgramEnvironment environment_;
  std::unique_ptr<viewcast_viewer, decltype(&viewcast_viewer_destroy)> handle_;
  workload::SyntheticViewer viewer_;
  Duration next_viewer_time_ = Duration::min();
};

}  // namespace

ClientHost make_client_host(const ProgramEnvironment& environment) {
  ClientHost host{
      .get_time = [&environment] { return environment.clock.to_local_time(environment.workload_host.get_true_time()); },
      .sink = environment.sink,
      .security = environment.security.get(),
      .seed = environment.seed};
  const scenario::Scenario& scenario = *environment.scenario;
  const auto viewer_index = scenario.find_viewer(environment.identity.viewer_name);
  for (const size_t site_index : viewer_index&& environment.identity.role == Role::kViewer
                                     ? scenario.viewers[*viewer_index].list_site_indexes()
                                     : std::vector{environment.site_index}) {
    for (int index = 0; index < scenario.sites[site_index].gateway_count; ++index)
      host.gateway_addresses.push_back(resolve_gateway_address(environment.site_index, site_index, index));
  }
  return host;
}

std::unique_ptr<Program> create_program(ProgramEnvironment environment) {
  if (const ProgramFactory factory = environment.factory) return factory(std::move(environment));
  if (environment.identity.role == Role::kGateway) return std::make_unique<GatewayProgram>(std::move(environment));
  if (environment.identity.role == Role::kEdge) return std::make_unique<EdgeProgram>(std::move(environment));
  if (environment.identity.role == Role::kCamera) return std::make_unique<CameraProgram>(std::move(environment));
  const auto viewer_index = environment.scenario->find_viewer(environment.identity.viewer_name);
  VIEWCAST_ASSERT(viewer_index);
  return std::make_unique<ViewerProgram>(std::move(environment), *viewer_index);
}

}  // namespace viewcast::simulator
