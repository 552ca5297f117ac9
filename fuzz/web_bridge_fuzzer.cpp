// The parsers that a gateway applies to what a browser sends: Host, Origin and bridge messages.
#include "daemon/web_bridge/browser_outbox.h"
#include "platform/http/access_policy.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace viewcast;
  const std::string text(data, data + size);
  AccessPolicy policy({});
  policy.check_request({}, {.host = text}, false);
  policy.check_request({}, {.host = "localhost", .origin = text}, false);

  const std::optional<BridgeMessage> message = parse_bridge_message({data, size});
  if (!message) return 0;
  BrowserOutbox outbox;
  TimePoint now;
  for (const ByteSpan part : {message->header, message->body}) {
    now += 1s;
    if (const auto acknowledgment = decode_message<BridgeAcknowledgment>(part))
      outbox.receive_acknowledgment(now, *acknowledgment);
    outbox.push_frame({.capture_time = now}, {}, kNever);
    outbox.take_message(now);
  }
  return 0;
}
