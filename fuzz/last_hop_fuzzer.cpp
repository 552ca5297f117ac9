// What a browser and a server send each other: Host, Origin and the records of the stream protocol.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/browser_viewer/browser_viewer.h"
#include "core/last_hop/last_hop.h"
#include "core/wire/client_messages.h"
#include "platform/http/access_policy.h"

namespace viewcast {
namespace {

constexpr PeerId kSession{1};

// Connects a real viewer to the LastHop, so that the fuzzer's messages meet an open session at both ends.
class Connection final : BrowserSockets {
 public:
  Connection() {
    const SpaceTiming timing{.deadline = 300ms, .frames_per_second = 15};
    last_hop_.receive_input(now_, UpstreamState{Topic::kGatewayRole, encode_message(GatewayRole{.is_active = true})});
    last_hop_.receive_input(now_, UpstreamState{Topic::kSpaceTiming, encode_message(timing)});
    last_hop_.receive_input(now_, UpstreamClock{.clock_id = 1});
    static_cast<void>(last_hop_.open_session(now_, kSession, {}));
    viewer_.open_socket(now_, kSession);
    exchange_messages();
    static_cast<void>(viewer_.get_core()->set_ranking(now_, std::vector<std::string>{"nyc/0", "nyc/1"}));
  }

  void run_step(FuzzedDataProvider& input) {
    now_ += input.ConsumeIntegral<uint8_t>() * 2ms;
    const auto action = input.ConsumeIntegralInRange(0, 4);
    const std::string text = input.ConsumeRandomLengthString();
    const ByteVector bytes(text.begin(), text.end());
    if (action == 0) last_hop_.receive_message(now_, kSession, bytes);
    if (action == 1) viewer_.receive_message(now_, kSession, std::make_shared<ByteVector>(bytes));
    if (action == 2) last_hop_.receive_input(now_, decode_statuses(bytes));
    if (action == 3) push_frame(input);
    // The viewer's clock is its own.
    if (action == 4) viewer_offset_ += Duration(input.ConsumeIntegral<uint32_t>());
    exchange_messages();
  }

 private:
  static UpstreamStatuses decode_statuses(ByteSpan bytes) {
    return {.streams = decode_message<ViewStatus>(bytes).value_or(ViewStatus{}).streams};
  }

  void push_frame(FuzzedDataProvider& input) {
    const auto bits = input.ConsumeIntegral<uint8_t>();
    const ByteVector bytes(size_t{input.ConsumeIntegral<uint8_t>()} << 9);
    const FrameInfo info{
        .track = {make_site_id("nyc"), static_cast<uint16_t>(bits & 1), static_cast<uint8_t>(bits >> 6)},
        .frame_number = ++frame_number_,
        .capture_time = now_,
        .size = static_cast<uint32_t>(bytes.size()),
        .is_keyframe = (bits & 2) == 0,
        .sender_stamp = {.clock_id = 1}};
    last_hop_.receive_input(now_, make_shared_frame(info, bytes));
  }

  void exchange_messages() {
    viewer_.advance(now_ + viewer_offset_);
    last_hop_.advance(now_);
    last_hop_.take_ready_sessions();
    last_hop_.take_report();
    while (const std::optional<StreamMessage> message = last_hop_.take_message(now_, kSession)) {
      const auto bytes = std::make_shared<ByteVector>();
      for (const ByteSpan part : message->parts) bytes->insert(bytes->end(), part.begin(), part.end());
      viewer_.receive_message(now_ + viewer_offset_, kSession, bytes);
    }
  }

  void send_message(PeerId /*socket*/, ByteSpan message) override {
    last_hop_.receive_message(now_, kSession, message);
  }
  void on_hello(PeerId /*socket*/, const StreamHello& /*hello*/) override {}

  TimePoint now_;
  Duration viewer_offset_{};
  uint32_t frame_number_ = 0;
  LastHop last_hop_{{.site_name = "nyc"}};
  BrowserViewer viewer_{{}, create_ranker("contribution"), *this};
};

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace viewcast;
  const std::string text(data, data + size);
  AccessPolicy policy({});
  policy.check_request({}, {.host = text}, false);
  policy.check_request({}, {.host = "localhost", .origin = text}, false);

  FuzzedDataProvider input(data, size);
  Connection connection;
  while (input.remaining_bytes() > 0) connection.run_step(input);
  return 0;
}
