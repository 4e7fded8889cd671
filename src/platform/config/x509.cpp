#include "config/x509.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/wire.h"

namespace headroom::config {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Text = std::unique_ptr<BIO, decltype(&BIO_free)>;

bool set_name(X509_NAME* name, const std::string& text) {
    return X509_NAME_add_entry_by_txt(
        name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1, 0);
}

// Empty if `write` fails.
template <class Write>
std::string pem_of(Write write) {
    const Text out(BIO_new(BIO_s_mem()), BIO_free);
    if (!out || !write(out.get())) return {};
    char* data = nullptr;
    const long size = BIO_get_mem_data(out.get(), &data);
    return {data, static_cast<std::size_t>(size)};
}

Certificate read_certificate(const std::string& pem) {
    const Text text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
    return {PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free};
}

}  // namespace

KeyHolder ed25519_holder(std::string name, const runtime::Secret& seed) {
    return {std::move(name),
            {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
             EVP_PKEY_free}};
}

// OpenSSL works out the public half only when it reads a key, so this is RFC 5915's form of one.
KeyHolder p256_holder(std::string name, const runtime::Secret& seed) {
    constexpr std::ptrdiff_t number_at = 7;
    Buffer der{0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20, 0xa0, 0x0a, 0x06,
               0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07};
    der.insert(der.begin() + number_at, seed.begin(), seed.end());
    der[number_at] &= 0x7f;  // Below the curve's order.
    const std::uint8_t* next = der.data();
    return {std::move(name),
            {d2i_PrivateKey(EVP_PKEY_EC, nullptr, &next, static_cast<long>(der.size())),
             EVP_PKEY_free}};
}

std::string issue_certificate(const KeyHolder& subject, const KeyHolder& issuer,
                              const CertificateTerms& terms) {
    const Certificate owned(X509_new(), X509_free);
    X509* certificate = owned.get();
    bool made = owned && subject.key && issuer.key &&
                X509_set_version(certificate, X509_VERSION_3) &&
                ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), terms.serial) &&
                ASN1_TIME_set(X509_getm_notBefore(certificate), terms.from_s) &&
                ASN1_TIME_set(X509_getm_notAfter(certificate), terms.until_s) &&
                set_name(X509_get_subject_name(certificate), subject.name) &&
                set_name(X509_get_issuer_name(certificate), issuer.name) &&
                X509_set_pubkey(certificate, subject.key.get());
    for (const auto& [id, value] : terms.extensions) {
        X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, id, value.c_str());
        made = made && extension != nullptr && X509_add_ext(certificate, extension, -1);
        X509_EXTENSION_free(extension);
    }
    made = made && X509_sign(certificate, issuer.key.get(), nullptr) > 0;
    return pem_of([&](BIO* out) { return made && PEM_write_bio_X509(out, certificate); });
}

std::string private_key_of(const KeyHolder& holder) {
    return pem_of([&](BIO* out) {
        return holder.key && PEM_write_bio_PrivateKey(out, holder.key.get(), nullptr, nullptr, 0,
                                                      nullptr, nullptr);
    });
}

bool has_extension(const std::string& certificate, int id, const std::string& value) {
    const Certificate read = read_certificate(certificate);
    X509_EXTENSION* held =
        read ? X509_get_ext(read.get(), X509_get_ext_by_NID(read.get(), id, -1)) : nullptr;
    X509_EXTENSION* wanted = X509V3_EXT_conf_nid(nullptr, nullptr, id, value.c_str());
    const bool is_same =
        held != nullptr && wanted != nullptr &&
        ASN1_STRING_cmp(X509_EXTENSION_get_data(held), X509_EXTENSION_get_data(wanted)) == 0;
    X509_EXTENSION_free(wanted);
    ERR_clear_error();
    return is_same;
}

bool is_signed_by(const std::string& certificate, const KeyHolder& issuer) {
    const Certificate read = read_certificate(certificate);
    const bool is_signed = read && issuer.key && X509_verify(read.get(), issuer.key.get()) == 1;
    ERR_clear_error();
    return is_signed;
}

std::string alternative_name(const std::string& host) {
    in_addr number{};
    return (inet_pton(AF_INET, host.c_str(), &number) == 1 ? "IP:" : "DNS:") + host;
}

}  // namespace headroom::config
