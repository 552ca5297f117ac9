#include "platform/http/url.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace viewcast {
namespace {

TEST(BaseUrlTest, KeepsAPathPrefixWithItsCase) {
  EXPECT_EQ(require_base_url("URL", "HTTPS://Studio.test/Gateway-0/").format_url(),
            "https://studio.test:443/Gateway-0");
  EXPECT_EQ(require_base_url("URL", "http://[::1]:80/a/caf%C3%A9").path_prefix, "/a/caf%C3%A9");
  EXPECT_EQ(require_base_url("URL", "http://studio.test:7480/").format_url(), "http://studio.test:7480");
}

TEST(BaseUrlTest, RefusesWhatAPathCannotBeAppendedTo) {
  for (const char* text : {"studio.test/a", "ftp://studio.test/a", "http:///a", "http://a/b?c", "http://a/#token=b",
                           "http://a/b c", "http://a/b/..", "http://a//b", "http://a/b\r\nHost: c"})
    EXPECT_THROW(require_base_url("URL", text), InputError) << text;
}

}  // namespace
}  // namespace viewcast
