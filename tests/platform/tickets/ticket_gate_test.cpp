#include "platform/tickets/ticket_gate.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <jwt.h>

#include <fstream>

#include "core/base/error.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

using std::chrono::seconds;
using std::chrono::sys_seconds;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr sys_seconds kNow{seconds(1'800'000'000)};

struct KeyPair {
  std::string private_key;
  std::string public_key;
};

// As a shop's own software would, with any claims.
std::string sign_claims(const char* claims, jwt_alg_t algorithm, const std::string& key) {
  jwt_t* jwt = nullptr;
  jwt_new(&jwt);
  jwt_add_grants_json(jwt, claims);
  jwt_set_alg(jwt, algorithm, key.empty() ? nullptr : reinterpret_cast<const unsigned char*>(key.data()),
              static_cast<int>(key.size()));
  char* text = jwt_encode_str(jwt);
  std::string token = text;
  std::free(text);
  jwt_free(jwt);
  return token;
}

bool is_valid(const TicketGate::Admission& admission, sys_seconds time) {
  return admission.check_access(time) == SessionAccess::kValid;
}

class TicketGateTest : public testing::Test {
 protected:
  KeyPair create_keys(const std::string& name, const std::string& curve = "P-256") {
    const std::string path = directory_.get_path() / name;
    const std::string command = "openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:" + curve + " -out " + path +
                                " && openssl pkey -pubout -in " + path + " -out " + path + ".pub";
    EXPECT_EQ(std::system(command.c_str()), 0);
    return {load_private_ticket_key(path), load_public_ticket_key(path + ".pub")};
  }

  std::shared_ptr<TicketGate::Admission> start_session(const Ticket& ticket, sys_seconds time = kNow) {
    auto admission = gate_.admit_spectator(time, sign_ticket(ticket, shop_.private_key));
    admission->start_session(time, {.id = ++viewer_count_});
    return admission;
  }

  void expect_refusal(const std::string& token, const std::string& reason) {
    EXPECT_THAT([&] { return gate_.admit_spectator(kNow, token); }, ThrowsMessage<InputError>(HasSubstr(reason)))
        << token;
  }

  uint32_t viewer_count_ = 0;
  TemporaryDirectory directory_;
  KeyPair shop_ = create_keys("shop");
  std::string second_key_ = create_keys("second").public_key;
  TicketRules rules_{
      .show_name = "gala",
      .verifiers = {{second_key_, TicketVerifier(second_key_)}, {shop_.public_key, TicketVerifier(shop_.public_key)}}};
  TicketGate gate_{rules_};
  Ticket ticket_{.id = "seat-1", .show_names = {"gala"}, .expiry_time = kNow + seconds(60)};
};

TEST_F(TicketGateTest, AdmitsATicketWithEveryClaimUntilItExpires) {
  ticket_.show_names = {"matinee", "gala"};
  ticket_.start_time = kNow;
  ticket_.site_names = {"nyc", "lon"};
  ticket_.max_session_count = 3;
  const auto admission = start_session(ticket_);
  EXPECT_EQ(admission->get_ticket(), ticket_);
  EXPECT_TRUE(is_valid(*admission, kNow + seconds(59)));
  EXPECT_FALSE(is_valid(*admission, kNow + seconds(60)));
}

TEST_F(TicketGateTest, RefusesForgedAndTruncatedTokens) {
  const char* claims = R"({"jti": "a", "aud": "gala", "exp": 1900000000})";
  const std::string token = sign_claims(claims, JWT_ALG_ES256, shop_.private_key);
  EXPECT_EQ(gate_.admit_spectator(kNow, token)->get_ticket().value_or(Ticket{}).id, "a");
  const std::string other_token = sign_ticket(ticket_, shop_.private_key);
  for (const std::string& forgery :
       {sign_claims(claims, JWT_ALG_ES256, create_keys("foreign").private_key),
        sign_claims(claims, JWT_ALG_HS256, shop_.public_key), sign_claims(claims, JWT_ALG_NONE, ""),
        token.substr(0, token.rfind('.')) + other_token.substr(other_token.rfind('.'))}) {
    expect_refusal(forgery, "no key of this show");
  }
  for (size_t size = 1; size + 1 < token.size(); ++size) expect_refusal(token.substr(0, size), "incomplete");
  expect_refusal("", "needs a ticket");
  expect_refusal(std::string(kMaxTicketSize + 1, 'a'), "exceeds 4096 bytes");
}

// One signature in 128 has a number with a leading zero byte, which DER omits.
TEST_F(TicketGateTest, AcceptsEverySignatureOfTheShop) {
  const TicketVerifier verifier(shop_.public_key);
  for (int index = 0; index < 600; ++index) {
    const std::string token = sign_ticket(ticket_, shop_.private_key);
    ASSERT_EQ(verifier.verify_ticket(token), ticket_) << token;
  }
}

TEST_F(TicketGateTest, NamesTheClaimThatItRefuses) {
  for (const auto& [claims, reason] : std::vector<std::pair<const char*, const char*>>{
           {R"({"aud": "gala", "exp": 1900000000})", "jti"},
           {R"({"jti": "a b", "aud": "gala", "exp": 1900000000})", "jti"},
           {R"({"jti": "a", "exp": 1900000000})", "aud"},
           {R"({"jti": "a", "aud": "gala"})", "exp"},
           {R"({"jti": "a", "aud": "gala", "exp": 1900000000000})", "exp"},
           {R"({"jti": "a", "aud": "gala", "exp": 1900000000, "sites": []})", "sites"},
           {R"({"jti": "a", "aud": "gala", "exp": 1900000000, "max_sessions": 0})", "max_sessions"},
           {R"({"jti": "a", "aud": "matinee", "exp": 1900000000})", "not for the show \"gala\""},
           {R"({"jti": "a", "aud": "gala", "exp": 1800000000})", "expired at 2027-01-15T08:00:00Z"},
           {R"({"jti": "a", "aud": "gala", "exp": 1900000000, "nbf": 1800000001})", "valid from"}}) {
    expect_refusal(sign_claims(claims, JWT_ALG_ES256, shop_.private_key), reason);
  }
}

TEST_F(TicketGateTest, ASessionBeyondTheLimitEndsTheOldest) {
  ticket_.max_session_count = 2;
  const auto first = start_session(ticket_);
  start_session(ticket_).reset();
  const auto second = start_session(ticket_);
  const auto unopened = gate_.admit_spectator(kNow, sign_ticket(ticket_, shop_.private_key));
  const sys_seconds later = kNow + kSessionOverlap;
  EXPECT_TRUE(is_valid(*first, later));
  const auto third = start_session(ticket_, later);
  EXPECT_TRUE(is_valid(*first, later + kSessionOverlap - seconds(1)));
  EXPECT_FALSE(is_valid(*first, later + kSessionOverlap));
  EXPECT_TRUE(is_valid(*second, later));
  EXPECT_TRUE(is_valid(*third, later));
}

TEST_F(TicketGateTest, ATicketThatKeepsChangingViewersAdmitsNoFurtherOneForAWhile) {
  const std::string token = sign_ticket(ticket_, shop_.private_key);
  auto session = start_session(ticket_);
  const auto second = start_session(ticket_);
  const sys_seconds time = kNow + kSessionOverlap;
  ASSERT_EQ(session->check_access(time), SessionAccess::kReplaced);
  for (int count = 0; count < 3; ++count) session = start_session(ticket_, time);
  EXPECT_FALSE(is_valid(*second, time));
  EXPECT_THAT([&] { return gate_.admit_spectator(time, token); },
              ThrowsMessage<InputError>(HasSubstr("in use on another device")));
  session.reset();
  EXPECT_NE(gate_.admit_spectator(time, token), nullptr);
}

TEST_F(TicketGateTest, AfterFiveQuickChangesTheNextViewerIsRefusedFor7Seconds) {
  const std::string token = sign_ticket(ticket_, shop_.private_key);
  auto session = start_session(ticket_);
  const auto second = start_session(ticket_);
  sys_seconds time = kNow + kSessionOverlap;
  ASSERT_FALSE(is_valid(*session, time));
  for (int count = 0; count < 3; ++count) session = start_session(ticket_, time);
  time += seconds(1);
  ASSERT_TRUE(is_valid(*session, time));
  const auto replacement = start_session(ticket_, time);
  ASSERT_TRUE(is_valid(*replacement, time + seconds(6)));
  EXPECT_THAT([&] { return gate_.admit_spectator(time + seconds(6), token); },
              ThrowsMessage<InputError>(HasSubstr("in use on another device")));
  ASSERT_TRUE(is_valid(*replacement, time + seconds(7)));
  EXPECT_NE(gate_.admit_spectator(time + seconds(7), token), nullptr);
}

TEST_F(TicketGateTest, ClosingEverySessionGivesNoNewOverlap) {
  const sys_seconds time = kNow + kSessionOverlap;
  {
    const auto first = start_session(ticket_);
    const auto second = start_session(ticket_);
    ASSERT_FALSE(is_valid(*first, time));
  }
  const auto first = start_session(ticket_, time);
  const auto second = start_session(ticket_, time);
  EXPECT_FALSE(is_valid(*first, time));
  EXPECT_TRUE(is_valid(*second, time));
}

TEST_F(TicketGateTest, ShortSessionsCannotExceedTwiceTheLimit) {
  const auto first = start_session(ticket_);
  const auto second = start_session(ticket_);
  EXPECT_TRUE(is_valid(*first, kNow));
  const auto third = start_session(ticket_);
  EXPECT_FALSE(is_valid(*first, kNow));
  EXPECT_TRUE(is_valid(*second, kNow));
}

TEST_F(TicketGateTest, RevokingATicketOrWithdrawingItsKeyEndsItsSessions) {
  const std::filesystem::path path = directory_.get_path() / "revoked.txt";
  std::ofstream(path) << "\xEF\xBB\xBF seat-1\r\n\r\nseat-3";
  const auto revoked = start_session(ticket_);
  const std::string revoked_token = sign_ticket(ticket_, shop_.private_key);
  ticket_.id = "seat-2";
  const auto kept = start_session(ticket_);
  rules_.revoked_ids = load_revoked_tickets(path);
  gate_.set_rules(rules_);
  EXPECT_FALSE(is_valid(*revoked, kNow));
  expect_refusal(revoked_token, "revoked");
  EXPECT_TRUE(is_valid(*kept, kNow));
  rules_.verifiers.erase(shop_.public_key);
  gate_.set_rules(rules_);
  EXPECT_FALSE(is_valid(*kept, kNow));
  std::ofstream(path) << "seat-1\nseat-2 seat-3\n";
  EXPECT_THAT([&] { load_revoked_tickets(path); }, ThrowsMessage<InputError>(HasSubstr("revoked.txt:2")));
}

TEST_F(TicketGateTest, ACopyOfTheRulesSharesTheRevokedIds) {
  rules_.revoked_ids = TicketIdSet({"seat-2", "seat-10", "seat-2", "seat-1"});
  const TicketRules copy = rules_;
  EXPECT_EQ(copy.revoked_ids.begin()->data(), rules_.revoked_ids.begin()->data());
  rules_.revoked_ids = {};
  EXPECT_THAT(copy.revoked_ids, testing::ElementsAre("seat-1", "seat-10", "seat-2"));
  EXPECT_TRUE(copy.revoked_ids.contains("seat-10"));
  EXPECT_FALSE(copy.revoked_ids.contains("seat-"));
  EXPECT_FALSE(rules_.revoked_ids.contains("seat-10"));
}

TEST_F(TicketGateTest, AnExportedIdIsRevokedOrItsLineIsRefused) {
  const std::filesystem::path path = directory_.get_path() / "revoked.txt";
  for (const char* line : {R"("seat-1")", "'seat-1'", "seat-1,", R"("seat-1",)", "seat-1;Ann Lee",
                           "ann@example.org,seat-1", "seat-0, seat-1;", "'Ann','seat-1'"}) {
    std::ofstream(path) << line << "\r\n";
    EXPECT_THAT(load_revoked_tickets(path), testing::Contains("seat-1")) << line;
  }
  std::ofstream(path) << "row-1,seat-1\n";
  EXPECT_THAT(load_revoked_tickets(path), testing::Contains("row-1,seat-1"));
  for (const char* line : {R"({"jti":"seat-1"})", R"(["seat-1"])", R"("Ann","seat-1")"}) {
    std::ofstream(path) << line << "\n";
    EXPECT_THAT([&] { load_revoked_tickets(path); }, ThrowsMessage<InputError>(HasSubstr("revoked.txt:1"))) << line;
  }
}

TEST_F(TicketGateTest, AKeyHasOneTextInEveryEncoding) {
  const std::string path = directory_.get_path() / "shop.pub";
  for (const char* filter : {"sed 's/$/\\r/'", "sed '1i The shop'", "openssl pkey -pubin -ec_conv_form compressed",
                             "openssl pkey -pubin -ec_param_enc explicit"}) {
    ASSERT_EQ(std::system(fmt::format("{0} <{1} >{1}.copy", filter, path).c_str()), 0);
    EXPECT_EQ(load_public_ticket_key(path + ".copy"), shop_.public_key) << filter;
  }
}

TEST_F(TicketGateTest, APublicShowAdmitsEveryoneUntilItNeedsTickets) {
  gate_.set_rules({.is_public = true});
  const auto admission = gate_.admit_spectator(kNow, "");
  EXPECT_TRUE(is_valid(*admission, kNow));
  gate_.set_rules(rules_);
  EXPECT_FALSE(is_valid(*admission, kNow));
}

TEST_F(TicketGateTest, RefusesAPrivateKeyAsThePublicOneAndAnotherCurve) {
  EXPECT_THAT([&] { load_public_ticket_key(directory_.get_path() / "shop"); },
              ThrowsMessage<InputError>(HasSubstr("-pubout")));
  EXPECT_THAT([&] { create_keys("large", "P-384"); }, ThrowsMessage<InputError>(HasSubstr("P-256")));
}

}  // namespace
}  // namespace viewcast
