#include "platform/security/base64url.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(Base64UrlTest, DecodesBothAlphabetsWithOrWithoutPadding) {
  for (const char* text : {"-_8", "+/8", "-_8="}) EXPECT_EQ(decode_base64url(text), "\xfb\xff") << text;
  EXPECT_EQ(decode_base64url("Zg"), "f");
  EXPECT_EQ(decode_base64url("Zm9v"), "foo");
  EXPECT_EQ(decode_base64url(""), "");
  for (const char* text : {"Z", "Zm 9v", "Z=g", "Zm.v"}) EXPECT_EQ(decode_base64url(text), std::nullopt) << text;
}

}  // namespace
}  // namespace viewcast
