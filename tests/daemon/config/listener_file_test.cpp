#include "daemon/config/listener_file.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace viewcast {
namespace {

constexpr const char* kPath = "/etc/viewcast/gateway.toml";

TEST(ListenerFileTest, FindsTheListenerDespiteAnErrorBeforeOrAfterIt) {
  const std::string tables =
      "[gateway]\nindex = 1\n  [http]  # TLS\r\nlisten = '0.0.0.0:7443'\r\ntls_certificate = 'a.crt'\ntoken_file = "
      "'t'\n";
  for (const std::string error : {"", "[[cameras]]\nindx = 0\n", "[site]\nname = \"nyc\n", "[site]\ngateways = ['a',\n",
                                  "[[cameras]\nlisten = 1\n", "tls_kee = 'a.key'\n", "[http]\n", "<<<<<<< HEAD\n"}) {
    for (const std::string& text : {error + tables, tables + error}) {
      const ListenerSettings settings = parse_listener_settings(text, kPath);
      EXPECT_EQ(settings.http.listen_address.port, 7443) << text;
      EXPECT_EQ(settings.http.tls_certificate_file, "/etc/viewcast/a.crt") << text;
      EXPECT_EQ(settings.http.token_file, "/etc/viewcast/t") << text;
      EXPECT_EQ(settings.gateway_index, 1) << text;
    }
  }
}

TEST(ListenerFileTest, NamesAnErrorThatHidesTheListener) {
  EXPECT_THAT([] { parse_listener_settings("[http]\nlisten = '0.0.0.0:7443\n", kPath); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("gateway.toml:2")));
}

}  // namespace
}  // namespace viewcast
