// The C API, through its C++ wrapper, on loopback sockets with real credentials and a minimal gateway.
#include <gmock/gmock.h>
#include <poll.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <map>
#include <thread>

#include "platform/runtime/process_clock.h"
#include "platform/security/authority.h"
#include "support/loopback_gateway.h"
#include "support/temporary_directory.h"
#include "viewcast/viewcast.hpp"

namespace viewcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kMaxAttemptCount = 600;

class CApiTest : public testing::Test {
 protected:
  ConnectionOptions make_connection(Role role) {
    const std::filesystem::path path = directory_.get_path() / format_role(role);
    authority_.issue_credential({role, "nyc", 0, role == Role::kViewer ? "headset" : ""}).save_file(path);
    return {.gateway_addresses = {gateway_.get_address()}, .credential_path = path};
  }

  TemporaryDirectory directory_;
  Authority authority_ = Authority::create_space("test");
  LoopbackGateway gateway_{authority_.issue_credential({Role::kGateway, "nyc"}), 1};
};

std::optional<viewcast_event> wait_for_event(Viewer& viewer, viewcast_event_type type) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    while (const auto event = viewer.poll_event()) {
      if (event->type == type) return event;
    }
    viewer.wait_for(50ms);
  }
  return std::nullopt;
}

TEST_F(CApiTest, DeliversAPublishedFrameByteForByte) {
  Viewer viewer(make_connection(Role::kViewer));
  viewer.set_ranking({"nyc/0"});
  ASSERT_TRUE(wait_for_event(viewer, VIEWCAST_EVENT_VIEW_ACKED));
  Publisher publisher(make_connection(Role::kCamera));
  for (int attempt = 0; attempt < kMaxAttemptCount && publisher.get_status().frames_per_second != 25; ++attempt) {
    publisher.wait_until(publisher.take_tick_us());
  }
  ASSERT_EQ(publisher.get_status().frames_per_second, 25);

  std::string payload(200'000, 0);
  for (size_t index = 0; index < payload.size(); ++index) payload[index] = static_cast<char>(index % 251);
  const int64_t capture_time_us = publisher.get_time_us();
  EXPECT_TRUE(publisher.take_keyframe_request());
  publisher.publish_frame({payload.data(), payload.size(), capture_time_us, 0, true});

  const auto instant = wait_for_event(viewer, VIEWCAST_EVENT_INSTANT);
  ASSERT_TRUE(instant);
  ASSERT_EQ(instant->frame_count, 1);
  const viewcast_frame& frame = instant->frames[0];
  EXPECT_STREQ(frame.stream, "nyc/0");
  EXPECT_TRUE(std::string_view(static_cast<const char*>(frame.payload), frame.payload_size) == payload);
  EXPECT_EQ(frame.sequence, 1);
  EXPECT_EQ(viewer.get_connection_error(), nullptr);
  EXPECT_EQ(frame.source_capture_time_us, capture_time_us);
  EXPECT_EQ(viewer.get_status().delivered_frame_count, 1);
}

TEST_F(CApiTest, MakesItsDescriptorReadableOnlyWhileAPollIsDue) {
  Viewer viewer(make_connection(Role::kViewer));
  pollfd descriptor{.fd = viewer.get_file_descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&descriptor, 1, 20), 0);
  viewer.set_ranking({"nyc/0"});
  EXPECT_EQ(poll(&descriptor, 1, 30'000), 1);
  viewer.set_ranking({});
  auto event = wait_for_event(viewer, VIEWCAST_EVENT_VIEW_ACKED);
  while (event && event->view_id != 2) event = wait_for_event(viewer, VIEWCAST_EVENT_VIEW_ACKED);
  ASSERT_TRUE(event);
  EXPECT_FALSE(viewer.poll_event());
  EXPECT_EQ(poll(&descriptor, 1, 0), 0);
}

TEST_F(CApiTest, NamesWhatIsWrongWithItsOptions) {
  ConnectionOptions options = make_connection(Role::kCamera);
  EXPECT_THAT([&] { Viewer{options}; }, ThrowsMessage<Error>(HasSubstr("viewer's credential")));
  EXPECT_THAT([&] { Publisher(options, -1); }, ThrowsMessage<Error>(HasSubstr("frames_per_second = -1")));
  EXPECT_THAT([&] { Viewer(make_connection(Role::kViewer), "best"); }, ThrowsMessage<Error>(HasSubstr("\"best\"")));
  options.credential_path = directory_.get_path() / "missing.pem";
  EXPECT_THAT([&] { Publisher{options}; }, ThrowsMessage<Error>(HasSubstr("missing.pem")));
  options.gateway_addresses.clear();
  EXPECT_THAT([&] { Publisher{options}; }, ThrowsMessage<Error>(HasSubstr("gateway_count = 0")));
  EXPECT_EQ(viewcast_viewer_create(nullptr, nullptr), VIEWCAST_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(viewcast_viewer_poll(nullptr, nullptr), VIEWCAST_ERROR_INVALID_ARGUMENT);
}

TEST_F(CApiTest, SaysWhyItCannotConnect) {
  const ConnectionOptions options = make_connection(Role::kCamera);
  const std::map<std::string, Credential> credentials_by_message{
      {"another space", Authority::create_space("other").issue_credential({Role::kCamera, "nyc"})},
      {"this credential's site", authority_.issue_credential({Role::kCamera, "lon"})}};
  for (const auto& [message, credential] : credentials_by_message) {
    credential.save_file(options.credential_path);
    const Publisher publisher(options);
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      if (std::string_view(publisher.get_connection_error()) != "no gateway answers") break;
      publisher.wait_until(publisher.get_time_us() + 50'000);
    }
    EXPECT_THAT(publisher.get_connection_error(), HasSubstr(message));
  }
}

TEST_F(CApiTest, RejectsInvalidRigLayerAndViewerOptions) {
  const std::map<std::string, std::vector<double>> utilities_by_message{
      {"layer_utilities has 5 entries", {0.1, 0.2, 0.3, 0.4, 1}},
      {"layer_utilities[0] = 0 ", {0, 1}},
      {"layer_utilities[0] = nan", {NAN, 1}},
      {"layer_utilities[1] = 0.25 is not in (0.75, 1]", {0.75, 0.25}},
      {"layer_utilities[1] = 0.75 is the last", {0.25, 0.75}},
      {"layer_utilities[1] = 100", {0.5, 100}}};
  std::map<std::string, viewcast_publisher_options> options_by_message{
      {"layer_utilities is NULL", {.layer_count = 2}},
      {"sensor_frames_per_second = 5000", {.sensor_frames_per_second = 5000}},
      {"max_tick_slew_ppm = -1", {.max_tick_slew_ppm = -1}}};
  for (const auto& [message, utilities] : utilities_by_message) {
    options_by_message[message] = {.layer_utilities = utilities.data(), .layer_count = utilities.size()};
  }
  const ConnectionOptions camera = make_connection(Role::kCamera);
  for (const auto& entry : options_by_message) {
    EXPECT_THAT([&] { Publisher(camera, entry.second); }, ThrowsMessage<Error>(HasSubstr(entry.first)));
  }
  EXPECT_NO_THROW(Publisher(camera, 0.1));
  const ConnectionOptions viewer = make_connection(Role::kViewer);
  EXPECT_THAT([&] { Viewer(viewer, viewcast_viewer_options{.deadline_us = -1}); },
              ThrowsMessage<Error>(HasSubstr("deadline_us = -1")));
  EXPECT_THAT([&] { Viewer(viewer, {}).set_layer_limit("nyc/0", 1); }, ThrowsMessage<Error>(HasSubstr("partial")));
}

TEST_F(CApiTest, RejectsInvalidLayers) {
  const std::array utilities{0.25, 1.0};
  Publisher publisher(make_connection(Role::kCamera), {.layer_utilities = utilities.data(), .layer_count = 2});
  publisher.publish_frame({.capture_time_us = publisher.get_time_us(), .is_keyframe = true});
  const std::map<std::string, std::vector<viewcast_layer>> layers_by_message{
      {"upper_layer_count = 2 exceeds 1", {{}, {}}},
      {"upper_layers has 4 entries", {{}, {}, {}, {}}},
      {"upper_layers[0].payload is NULL", {{.payload_size = 1}}},
      {"upper_layers[0].payload_size = 8388544 exceeds 8388543", {{"", VIEWCAST_MAX_PAYLOAD_SIZE}}},
      {"the previous frame omitted that layer", {{.is_keyframe = false}}}};
  for (const auto& [message, layers] : layers_by_message) {
    const viewcast_outgoing_frame frame{"x", 1, publisher.get_time_us(), 0, true, layers.data(), layers.size()};
    EXPECT_THAT([&] { publisher.publish_frame(frame); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
  EXPECT_EQ(publisher.get_status().published_frame_count, 1);
}

TEST_F(CApiTest, SendsOneExposurePerTickOnlyOfAnIntraCodedSensor) {
  const ConnectionOptions connection = make_connection(Role::kCamera);
  for (const bool is_intra_coded : {true, false}) {
    Publisher publisher(connection, 25);
    const int64_t start_time_us = publisher.get_time_us() - 5'000'000;
    for (int64_t index = 0; index < 200; ++index) {
      publisher.publish_frame(
          {.capture_time_us = start_time_us + (index * 20'000), .is_keyframe = is_intra_coded || index % 3 == 0});
    }
    const viewcast_publisher_status status = publisher.get_status();
    // The rate is unknown in the first 8 exposures, and the grid may arrive meanwhile.
    EXPECT_NEAR(status.published_frame_count, is_intra_coded ? 104 : 200, is_intra_coded ? 3 : 0);
    EXPECT_EQ(status.published_frame_count + status.skipped_exposure_count, 200);
    EXPECT_NEAR(status.sensor_frames_per_second, 50, 0.1);
  }
}

TEST_F(CApiTest, RejectsAnInvalidFrame) {
  Publisher publisher(make_connection(Role::kCamera));
  const int64_t now_us = publisher.get_time_us();
  publisher.publish_frame({.capture_time_us = now_us});
  const std::map<std::string, viewcast_outgoing_frame> frames_by_message{
      {"not later than", {.capture_time_us = now_us}},
      {"library's clock", {.capture_time_us = INT64_MAX}},
      {"payload is NULL", {.payload_size = 1}},
      {"exceeds", {.payload = "", .payload_size = VIEWCAST_MAX_PAYLOAD_SIZE + 1}},
      {"capture_time_error_us", {.capture_time_us = now_us + 1, .capture_time_error_us = -1}},
      {"tick_time_us", {.capture_time_us = now_us + 1, .tick_time_us = INT64_MIN}}};
  for (const auto& entry : frames_by_message) {
    EXPECT_THAT([&] { publisher.publish_frame(entry.second); }, ThrowsMessage<Error>(HasSubstr(entry.first)));
  }
  EXPECT_EQ(publisher.get_status().published_frame_count, 1);
}

}  // namespace
}  // namespace viewcast
