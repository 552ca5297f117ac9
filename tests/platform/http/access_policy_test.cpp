#include "platform/http/access_policy.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

int count_accepted_requests(const std::string& server_token, const std::string& path, const std::string& token) {
  AccessPolicy policy({.token = server_token, .guest_path = "/api/viewer"});
  int count = 0;
  while (count < 1000 && !policy.check_request({}, {.path = path, .host = "localhost", .token = token}, false)) ++count;
  return count;
}

TEST(AccessPolicy, OnlyViewersWithTheTokenMayJoinFromOneAddressAtAnyRate) {
  const std::string token(16, 'a');
  EXPECT_EQ(count_accepted_requests(token, "/api/viewer", token), 1000);
  EXPECT_EQ(count_accepted_requests(token, "/api/site", token), 200);
  EXPECT_EQ(count_accepted_requests(token, "/api/viewer", "guest." + std::string(300, '0')), 200);
  EXPECT_EQ(count_accepted_requests("", "/api/viewer", ""), 200);
}

}  // namespace
}  // namespace viewcast
