// Every parser of src/platform/security, src/tools/space and addresses, on the same input.
#include "core/base/error.h"
#include "core/session/session_packets.h"
#include "platform/runtime/address_text.h"
#include "platform/security/authority.h"
#include "platform/security/guest_token.h"
#include "platform/security/tls_security_provider.h"
#include "tools/space/expiry_text.h"
#include "tools/space/space_directory.h"

using namespace viewcast;

namespace {

template <typename Parse>
void run_parser(const Parse& parse) {
  try {
    parse();
  } catch (const InputError& error) {
    VIEWCAST_ASSERT(*error.what() != '\0');
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Credential credential = Authority::create_space("space").issue_credential({Role::kGateway, "nyc"});
  static const auto security = create_tls_security_provider(credential);
  const ByteSpan bytes(data, size);
  const std::string text(bytes.begin(), bytes.end());

  VIEWCAST_ASSERT(!security->update_revocation_list(bytes));
  security->create_handshake(HandshakeRole::kResponder)->process_flight(bytes);
  decode_signal(bytes);
  if (const auto address = parse_socket_address(text)) {
    VIEWCAST_ASSERT(parse_socket_address(format_socket_address(*address)) == address);
  }
  run_parser([&] { Credential::parse_pem(text, "input"); });
  run_parser([&] { CredentialLedger::parse_json(text, "input"); });
  run_parser([&] { parse_member_names(Role::kCamera, {&text, 1}); });
  run_parser([&] { parse_expiry_time(text, {}); });
  VIEWCAST_ASSERT(!parse_guest_token(text, credential));
  return 0;
}
