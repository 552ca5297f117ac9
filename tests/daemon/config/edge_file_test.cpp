#include "daemon/config/edge_file.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "platform/files/read_file.h"

namespace viewcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Parses the sample file, with `original` replaced.
EdgeFile parse_sample(const std::string& original = "", const std::string& replacement = "") {
  std::string text = read_file(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/edge_file/edge.toml", kMaxConfigFileSize);
  return parse_edge_file(text.replace(text.find(original), original.size(), replacement), "/show/edge.toml",
                         resolve_socket_address);
}

TEST(EdgeFile, ReadsEveryKeyAndWritesItAgain) {
  const EdgeFile file = parse_sample();
  EXPECT_EQ(file.credential_file, "/show/edge.pem");
  EXPECT_EQ(file.capacity, (EdgeCapacity{BitRate::from_mbps(10'000), BitRate::from_mbps(2000), 3000, 4}));
  EXPECT_EQ(file.audience, (AudienceConfig{800ms, false, "gala", {"/show/shop.pub"}, "/show/revoked.txt"}));
  EXPECT_EQ(file.parents.size(), 2);
  EXPECT_EQ(parse_edge_file(format_edge_file(file), "/other/edge.toml", resolve_socket_address), file);
}

TEST(EdgeFile, AdmitsEveryoneOnlyIfItSaysSo) {
  for (const auto& [original, replacement, message] :
       std::vector<std::array<std::string, 3>>{{R"(ticket_keys = ["shop.pub"])", "", "or public = true"},
                                               {R"(ticket_keys = ["shop.pub"])", "public = false", "or public = true"},
                                               {R"(["shop.pub"])", "[]", "ticket_keys"},
                                               {R"(show = "gala")", "", "show"},
                                               {"show =", "public = true\nshow =", "checks no tickets"},
                                               {"token_file =", "viewer_credential =", "use tickets"},
                                               {R"(name = "eu")", R"(name = "hub")", "earlier parent"}}) {
    const auto parse_case = [first = original, second = replacement] { parse_sample(first, second); };
    EXPECT_THAT(parse_case, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

TEST(EdgeFile, AReloadMayChangeTicketsParentsAndUrlsButNotTheCapacity) {
  for (const char* text : {"gala", "hub.test", "eu1.test\"]", "revoked.txt"}) {
    EXPECT_NO_THROW(check_reload(parse_sample(), parse_sample(text, std::string("x") + text))) << text;
  }
  for (const char* text : {"3000", "800", "443"}) {
    EXPECT_THAT([&] { check_reload(parse_sample(), parse_sample(text, "1000")); },
                ThrowsMessage<InputError>(HasSubstr("needs a restart")));
  }
}

}  // namespace
}  // namespace viewcast
