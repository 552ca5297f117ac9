#pragma once

#include "daemon/config/gateway_file.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {

// Throws InputError if a stored revocation list is damaged, or gateways would refuse one of the credentials.
void check_credentials(const GatewayFile& file, const std::filesystem::path& file_path, const Credential& credential,
                       const std::optional<Credential>& viewer_credential);

// Throws InputError if viewer_credential belongs to another site or space than `credential`.
void check_viewer_site(const std::filesystem::path& file_path, const Credential& credential,
                       const Credential& viewer_credential);

// Logs each serial once, so that an operator can revoke a credential that a restored ledger lacks.
CredentialObserver make_serial_logger();

}  // namespace viewcast
