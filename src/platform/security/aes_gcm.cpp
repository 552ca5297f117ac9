#include "platform/security/aes_gcm.h"

#ifdef VIEWCAST_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its legacy macros, such as SHA1, collide with OpenSSL.
#include <intel-ipsec-mb.h>
#endif

#include "core/session/security_provider.h"
#include "platform/security/openssl_objects.h"

namespace viewcast {
namespace {

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) : context_(adopt_object(EVP_CIPHER_CTX_new())) {
    check_openssl(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1);
  }

  void encrypt_packet(const Nonce& nonce, MutableByteSpan packet) override {
    const OpenSslGuard guard;
    transform_text(nonce, packet, /*is_encrypting=*/true);
    check_openssl(finish_packet(packet));
    transfer_tag(EVP_CTRL_AEAD_GET_TAG, packet);
  }

  bool decrypt_packet(const Nonce& nonce, MutableByteSpan packet) override {
    const OpenSslGuard guard;
    transform_text(nonce, packet, /*is_encrypting=*/false);
    transfer_tag(EVP_CTRL_AEAD_SET_TAG, packet);
    return finish_packet(packet);
  }

  void encrypt_parts(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> parts,
                     MutableByteSpan output) override {
    const OpenSslGuard guard;
    const auto add_bytes = [this](uint8_t* destination, ByteSpan bytes) {
      int size = 0;
      check_openssl(
          EVP_EncryptUpdate(context_.get(), destination, &size, bytes.data(), static_cast<int>(bytes.size())) == 1);
    };
    check_openssl(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()) == 1);
    add_bytes(nullptr, associated_data);
    for (const ByteSpan part : parts) {
      add_bytes(output.data(), part);
      output = output.subspan(part.size());
    }
    check_openssl(finish_packet(output));
    transfer_tag(EVP_CTRL_AEAD_GET_TAG, output);
  }

 private:
  void transform_text(const Nonce& nonce, MutableByteSpan packet, bool is_encrypting) {
    int size = static_cast<int>(packet.size() - kAuthenticationTagSize);
    check_openssl(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) ==
                      1 &&
                  EVP_CipherUpdate(context_.get(), packet.data(), &size, packet.data(), size) == 1);
  }
  void transfer_tag(int operation, MutableByteSpan packet) {
    check_openssl(EVP_CIPHER_CTX_ctrl(context_.get(), operation, kAuthenticationTagSize,
                                      packet.last(kAuthenticationTagSize).data()) == 1);
  }
  bool finish_packet(MutableByteSpan packet) {
    int size = 0;  // GCM writes nothing here.
    return EVP_CipherFinal_ex(context_.get(), packet.data(), &size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX> context_;
};

#ifdef VIEWCAST_HAS_IPSEC_MB

// The functions that ipsec-mb selects for this CPU. Every thread may use them: they share only an error code, which
// valid arguments never set.
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
  aes_gcm_init_t start_message;
  aes_gcm_enc_dec_update_t encrypt_part;
  aes_gcm_enc_dec_finalize_t finish_encryption;
};

GcmFunctions select_gcm_functions() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) throw std::bad_alloc();
  // ipsec-mb reads only CPUID. The built-in function also checks that the kernel has enabled the registers.
  if (__builtin_cpu_supports("avx512f")) {
    init_mb_mgr_auto(manager.get(), nullptr);
  } else if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    init_mb_mgr_avx2(manager.get());
  } else {
    init_mb_mgr_sse(manager.get());
  }
  if (const int status = imb_get_errno(manager.get()); status != 0) {
    throw std::runtime_error(std::string("ipsec-mb: ") + imb_get_strerror(status));
  }
  return {manager->gcm128_pre,  manager->gcm128_enc,        manager->gcm128_dec,
          manager->gcm128_init, manager->gcm128_enc_update, manager->gcm128_enc_finalize};
}

class VectorAesGcm final : public AesGcm {
 public:
  explicit VectorAesGcm(const Key& key) {
    static const GcmFunctions selected_functions = select_gcm_functions();
    functions_ = selected_functions;
    functions_.expand_key(key.data(), &expanded_key_);
  }
  ~VectorAesGcm() override { OPENSSL_cleanse(&expanded_key_, sizeof(expanded_key_)); }

  void encrypt_packet(const Nonce& nonce, MutableByteSpan packet) override {
    transform_text(functions_.encrypt, nonce, packet, packet.last(kAuthenticationTagSize).data());
  }

  bool decrypt_packet(const Nonce& nonce, MutableByteSpan packet) override {
    std::array<uint8_t, kAuthenticationTagSize> tag{};
    transform_text(functions_.decrypt, nonce, packet, tag.data());
    return CRYPTO_memcmp(tag.data(), packet.last(tag.size()).data(), tag.size()) == 0;
  }

  void encrypt_parts(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> parts,
                     MutableByteSpan output) override {
    gcm_context_data context;
    functions_.start_message(&expanded_key_, &context, nonce.data(), associated_data.data(), associated_data.size());
    for (const ByteSpan part : parts) {
      functions_.encrypt_part(&expanded_key_, &context, output.data(), part.data(), part.size());
      output = output.subspan(part.size());
    }
    functions_.finish_encryption(&expanded_key_, &context, output.data(), kAuthenticationTagSize);
  }

 private:
  void transform_text(aes_gcm_enc_dec_t function, const Nonce& nonce, MutableByteSpan packet, uint8_t* tag) {
    gcm_context_data context;
    function(&expanded_key_, &context, packet.data(), packet.data(), packet.size() - kAuthenticationTagSize,
             nonce.data(), nullptr, 0, tag, kAuthenticationTagSize);
  }

  GcmFunctions functions_{};
  alignas(64) gcm_key_data expanded_key_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key) {
#ifdef VIEWCAST_HAS_IPSEC_MB
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")) {
    return std::make_unique<VectorAesGcm>(key);
  }
#endif
  return create_portable_aes_gcm(key);
}

std::unique_ptr<AesGcm> create_portable_aes_gcm(const AesGcm::Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace viewcast
