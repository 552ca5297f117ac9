// A viewer's credential as a bearer token, for a guest's link: "guest." and, in base64url, the 32 bytes of the private
// key followed by the certificate in DER. The gateway that takes it adds the authority's certificate, so a browser is
// limited, expires and is revoked exactly as a native viewer with that credential.
#pragma once

#include "platform/security/credential.h"

namespace viewcast {

// Whether `token` has the form of a guest's. No token of a token file is as long.
bool is_guest_token(std::string_view token);
std::string format_guest_token(const Credential& viewer_credential);
// Returns nothing unless `token` holds a viewer's credential from the authority of member_credential.
std::optional<Credential> parse_guest_token(std::string_view token, const Credential& member_credential);

}  // namespace viewcast
