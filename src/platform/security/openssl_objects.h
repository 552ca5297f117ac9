// Ownership and error handling for OpenSSL's objects.
#pragma once

#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <memory>
#include <stdexcept>
#include <string>

#include "platform/security/openssl_guard.h"

namespace viewcast {

struct OpenSslDeleter {
  void operator()(ASN1_INTEGER* object) const { ASN1_STRING_free(object); }  // Also ASN1_TIME.
  void operator()(ASN1_OBJECT* object) const { ASN1_OBJECT_free(object); }
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(EVP_PKEY_CTX* object) const { EVP_PKEY_CTX_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_CRL* object) const { X509_CRL_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_REVOKED* object) const { X509_REVOKED_free(object); }
};

struct GuardedOpenSslDeleter {
  void operator()(auto* object) const {
    if (const OpenSslGuard guard(std::nothrow); guard.is_valid()) OpenSslDeleter()(object);
  }
};

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, GuardedOpenSslDeleter>;

// For calls that no input can make fail: only a lack of memory or a broken installation.
inline void check_openssl(bool is_successful) {
  if (is_successful) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(std::string("OpenSSL: ") + (reason != nullptr ? reason : "unknown error"));
}

template <typename Object>
OpenSslPointer<Object> adopt_object(Object* object) {
  check_openssl(object != nullptr);
  return OpenSslPointer<Object>(object);
}

}  // namespace viewcast
