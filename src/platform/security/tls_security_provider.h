// Mutual TLS 1.3 (X25519, Ed25519) over memory buffers, with AES-128-GCM packet keys from the TLS exporter.
#pragma once

#include <functional>

#include "platform/security/credential.h"

namespace viewcast {

// Called for each peer that proves a credential of the space, revoked or not.
using CredentialObserver = std::function<void(const PeerCredential&)>;

std::unique_ptr<SecurityProvider> create_tls_security_provider(const Credential& credential,
                                                               CredentialObserver observer = {});

}  // namespace viewcast
