#include "lab/workload/synthetic_camera.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "lab/workload/check_result.h"

namespace viewcast::workload {
namespace {

// A frame that the process was too late to publish for this long is lost, as in a camera's full driver queue.
constexpr Duration kMaxPublishLateness = 1s;
constexpr Duration kMaxClockReadTime = 100us;

// Throws for any other error.
bool is_replacement(viewcast_result result) {
  if (result != VIEWCAST_ERROR_REPLACED) check_result(result);
  return result == VIEWCAST_ERROR_REPLACED;
}

}  // namespace

SyntheticCamera::SyntheticCamera(const scenario::Scenario& scenario, std::string stream_name,
                                 viewcast_publisher* publisher, WorkloadHost host,
                                 std::unique_ptr<PayloadSource> payload_source)
    : scenario_(scenario),
      stream_name_(std::move(stream_name)),
      publisher_(publisher),
      host_(std::move(host)),
      start_time_(std::max(host_.get_true_time(), 0us)),
      payload_source_(payload_source ? std::move(payload_source)
                                     : std::make_unique<RandomPayloadSource>(
                                           derive_seed(scenario, "payload " + stream_name_) + start_time_.count())),
      timeline_(scenario, stream_name_),
      rig_(scenario.sites[scenario.find_source_site(stream_name_).value()].rig),
      random_(derive_seed(scenario, "camera " + stream_name_)),
      free_running_phase_(random_.draw_uniform()),
      encoder_(scenario, publisher, random_) {
  if (rig_) {
    next_exposure_index_ = rig_->find_next_exposure(host_.get_true_time());
  } else {
    schedule_trigger();
  }
}

// A preemption between the two readings would put its whole length into the history's capture time.
std::pair<Duration, int64_t> SyntheticCamera::read_clocks() const {
  while (true) {
    const Duration true_now = host_.get_true_time();
    const int64_t now_us = viewcast_publisher_get_time_us(publisher_);
    if (host_.get_true_time() - true_now <= kMaxClockReadTime) return {true_now, now_us};
  }
}

void SyntheticCamera::schedule_trigger() {
  const int64_t previous_capture_time_us = next_capture_.capture_time_us;
  const Duration previous_true_capture_time = next_capture_.true_capture_time;
  const auto [true_now, now_us] = read_clocks();
  const scenario::CameraSettings& settings = timeline_.get_settings(true_now);
  if (settings.ignores_grid || settings.fps > scenario_.stream.fps) {
    const double period_us = 1e6 / std::max(settings.fps, scenario_.stream.fps);
    const double earliest_us =
        std::max(static_cast<double>(now_us), static_cast<double>(previous_capture_time_us) + (period_us / 2));
    const double tick_index = std::ceil((earliest_us / period_us) - free_running_phase_);
    next_capture_ = {.capture_time_us = std::llround((tick_index + free_running_phase_) * period_us)};
  } else {
    const int64_t tick_time_us = viewcast_publisher_take_tick_us(publisher_);
    next_capture_ = {.tick_time_us = tick_time_us,
                     .capture_time_us = std::max(tick_time_us + settings.phase.count(), previous_capture_time_us + 1)};
  }
  // The conversion ignores skew, which must not reverse two captures that a step in phase_ms has pushed together.
  next_capture_.true_capture_time =
      std::max(true_now + Duration{next_capture_.capture_time_us - now_us}, previous_true_capture_time + 1us);
}

bool SyntheticCamera::plan_layers(Duration now, Capture& capture) {
  if (capture.true_capture_time < std::max(0us, now - kMaxPublishLateness)) return false;
  const scenario::CameraSettings& settings = timeline_.get_settings(capture.true_capture_time);
  if (tick_count_++ % settings.tick_stride != 0) return false;
  capture.layers = encoder_.plan_next_frame(settings.rate_factor);
  return true;
}

void SyntheticCamera::publish_frame(const Capture& capture) {
  if (is_replaced_) return;
  std::vector<history::CapturedLayer> records;
  std::vector<viewcast_layer> layers;
  for (const ByteSpan payload : payload_source_->generate_layers(capture.true_capture_time, capture.layers)) {
    const bool is_keyframe = capture.layers.at(layers.size()).is_keyframe;
    records.push_back({compute_digest(payload), static_cast<uint32_t>(payload.size()), is_keyframe});
    layers.push_back({payload.data(), payload.size(), is_keyframe});
  }
  viewcast_publisher_status status{};
  check_result(viewcast_publisher_get_status(publisher_, &status));
  host_.record_frame({.stream = stream_name_,
                      .capture_time = capture.true_capture_time,
                      .digest = records.front().digest,
                      .size = records.front().size,
                      .is_keyframe = records.front().is_keyframe,
                      .upper_layers = {records.begin() + 1, records.end()},
                      .process_start_time = start_time_,
                      .is_off_air = status.is_off_air});
  const viewcast_outgoing_frame frame{.payload = layers.front().payload,
                                      .payload_size = layers.front().payload_size,
                                      .capture_time_us = capture.capture_time_us,
                                      .tick_time_us = capture.tick_time_us,
                                      .is_keyframe = layers.front().is_keyframe,
                                      .upper_layers = layers.data() + 1,
                                      .upper_layer_count = layers.size() - 1};
  is_replaced_ = is_replacement(viewcast_publisher_publish_frame(publisher_, &frame));
}

Duration SyntheticCamera::advance() {
  const Duration next_time = rig_ ? advance_rig(*rig_) : advance_triggered();
  return is_replaced_ ? kNever.time_since_epoch() : next_time;
}

Duration SyntheticCamera::advance_rig(const scenario::Rig& rig) {
  for (;; ++next_exposure_index_) {
    Capture capture{.true_capture_time = rig.get_exposure_time(next_exposure_index_)};
    const scenario::CameraSettings& settings = timeline_.get_settings(capture.true_capture_time);
    const auto [now, now_us] = read_clocks();
    const Duration age = now - capture.true_capture_time;
    if (age < settings.publish_delay || is_replaced_) return capture.true_capture_time + settings.publish_delay;
    capture.capture_time_us = now_us - age.count();
    bool is_selected = settings.fps > scenario_.stream.fps;
    if (!is_selected) {
      is_replaced_ =
          is_replacement(viewcast_publisher_select_exposure(publisher_, capture.capture_time_us, &is_selected));
    }
    if (is_selected && plan_layers(now - settings.publish_delay, capture)) publish_frame(capture);
  }
}

Duration SyntheticCamera::advance_triggered() {
  const Duration now = host_.get_true_time();
  const int64_t now_us = viewcast_publisher_get_time_us(publisher_);
  while (next_capture_.capture_time_us <= now_us) {
    if (plan_layers(now, next_capture_)) {
      next_capture_.true_publish_time =
          std::min(next_capture_.true_capture_time, now) + timeline_.get_settings(now).publish_delay;
      unpublished_captures_.push_back(next_capture_);
    }
    schedule_trigger();
  }
  while (!unpublished_captures_.empty() && unpublished_captures_.front().true_publish_time <= now) {
    publish_frame(unpublished_captures_.front());
    unpublished_captures_.pop_front();
  }
  const Duration capture_time = now + Duration{next_capture_.capture_time_us - now_us};
  return unpublished_captures_.empty() ? capture_time
                                       : std::min(capture_time, unpublished_captures_.front().true_publish_time);
}

}  // namespace viewcast::workload
