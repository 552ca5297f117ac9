#pragma once

#include "platform/security/credential.h"

namespace viewcast {

// Also applies revocations.crl beside the credential, if that exists, and keeps every list in a
// ClientRevocationStore. Throws InputError.
std::unique_ptr<SecurityProvider> load_client_security(const std::filesystem::path& credential_path);

}  // namespace viewcast
