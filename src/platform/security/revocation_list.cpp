#include "platform/security/revocation_list.h"

#include <openssl/x509v3.h>

#include "platform/security/certificate.h"

namespace viewcast {
namespace {

OpenSslPointer<ASN1_INTEGER> make_integer(uint64_t value) {
  auto integer = adopt_object(ASN1_INTEGER_new());
  check_openssl(ASN1_INTEGER_set_uint64(integer.get(), value) == 1);
  return integer;
}

std::optional<RevocationList> read_verified_list(ByteSpan bytes, EVP_PKEY* authority_key) {
  const uint8_t* cursor = bytes.data();
  const OpenSslPointer<X509_CRL> crl(d2i_X509_CRL(nullptr, &cursor, static_cast<long>(bytes.size())));
  if (!crl || cursor != bytes.data() + bytes.size()) return std::nullopt;
  const OpenSslPointer<ASN1_INTEGER> number(
      static_cast<ASN1_INTEGER*>(X509_CRL_get_ext_d2i(crl.get(), NID_crl_number, nullptr, nullptr)));
  RevocationList list;
  if (!number || ASN1_INTEGER_get_uint64(&list.version, number.get()) != 1 ||
      X509_CRL_verify(crl.get(), authority_key) != 1) {
    return std::nullopt;
  }
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(crl.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    uint64_t serial = 0;
    if (ASN1_INTEGER_get_uint64(&serial, X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))) != 1) {
      return std::nullopt;
    }
    list.serials.insert(CredentialSerial{serial});
  }
  list.signed_bytes.assign(bytes.begin(), bytes.end());
  return list;
}

}  // namespace

ByteVector encode_revocation_list(uint64_t version, std::span<const CredentialSerial> serials,
                                  const X509& authority_certificate, EVP_PKEY& authority_key) {
  const auto crl = adopt_object(X509_CRL_new());
  const OpenSslPointer<ASN1_TIME> time = make_validity_start();
  check_openssl(X509_CRL_set_version(crl.get(), X509_CRL_VERSION_2) == 1 &&
                X509_CRL_set_issuer_name(crl.get(), X509_get_subject_name(&authority_certificate)) == 1 &&
                X509_CRL_set1_lastUpdate(crl.get(), time.get()) == 1 &&
                X509_CRL_add1_ext_i2d(crl.get(), NID_crl_number, make_integer(version).get(), 0, 0) == 1);
  for (const CredentialSerial serial : serials) {
    auto entry = adopt_object(X509_REVOKED_new());
    check_openssl(X509_REVOKED_set_serialNumber(entry.get(), make_integer(static_cast<uint64_t>(serial)).get()) == 1 &&
                  X509_REVOKED_set_revocationDate(entry.get(), time.get()) == 1 &&
                  X509_CRL_add0_revoked(crl.get(), entry.release()) == 1);
  }
  check_openssl(X509_CRL_sign(crl.get(), &authority_key, nullptr) > 0);
  const int size = i2d_X509_CRL(crl.get(), nullptr);
  check_openssl(size > 0);
  ByteVector bytes(size);
  uint8_t* cursor = bytes.data();
  check_openssl(i2d_X509_CRL(crl.get(), &cursor) == size);
  return bytes;
}

std::optional<RevocationList> decode_revocation_list(ByteSpan bytes, const X509& authority_certificate) {
  if (bytes.empty() || bytes.size() > kMaxRevocationListSize) return std::nullopt;
  std::optional<RevocationList> list = read_verified_list(bytes, X509_get0_pubkey(&authority_certificate));
  ERR_clear_error();
  return list;
}

}  // namespace viewcast
