#include "directory/certificates.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "config/files.h"
#include "config/secrets.h"

namespace headroom::directory {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr const char* authority_name = "headroom authority";

// Ed25519 takes any 32 bytes as a key and signs without randomness, so the files come out the same
// every time.
Key derived_key(const runtime::Secret& secret, std::string_view purpose) {
    const runtime::Secret seed = config::derive_key(secret, purpose);
    return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
            EVP_PKEY_free};
}

bool set_name(X509_NAME* name, const char* text) {
    return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                      reinterpret_cast<const unsigned char*>(text), -1, -1, 0);
}

// Empty if `write` fails.
template <class Write>
std::string pem_of(Write write) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> out(BIO_new(BIO_s_mem()), BIO_free);
    if (!out || !write(out.get())) return {};
    char* data = nullptr;
    const long size = BIO_get_mem_data(out.get(), &data);
    return {data, static_cast<std::size_t>(size)};
}

// It never expires: it is withdrawn by changing the secret.
std::string issue(const char* subject, const Key& key, const Key& authority,
                  const Extensions& extensions) {
    const Certificate owned(X509_new(), X509_free);
    X509* certificate = owned.get();
    bool made = owned && key && authority && X509_set_version(certificate, X509_VERSION_3) &&
                ASN1_INTEGER_set(X509_get_serialNumber(certificate), key == authority ? 1 : 2) &&
                ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") &&
                ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") &&
                set_name(X509_get_subject_name(certificate), subject) &&
                set_name(X509_get_issuer_name(certificate), authority_name) &&
                X509_set_pubkey(certificate, key.get());
    for (const auto& [id, value] : extensions) {
        X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, id, value.c_str());
        made = made && extension != nullptr && X509_add_ext(certificate, extension, -1);
        X509_EXTENSION_free(extension);
    }
    made = made && X509_sign(certificate, authority.get(), nullptr) > 0;
    return pem_of([&](BIO* out) { return made && PEM_write_bio_X509(out, certificate); });
}

std::string member_hosts(const config::ClusterFile& file) {
    std::string names = "DNS:localhost";
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        const runtime::Address address = file.etcd_client_address(member);
        in_addr number{};
        const bool is_number = inet_pton(AF_INET, address.host.c_str(), &number) == 1;
        names += fmt::format(",{}:{}", is_number ? "IP" : "DNS", address.host);
    }
    return names;
}

}  // namespace

Result<TlsFiles> prepare_tls(const config::ClusterFile& file) {
    const auto secret = config::read_secret(file.secret_path());
    if (!secret) return tl::unexpected(secret.error());
    const Key authority = derived_key(*secret, "etcd authority");
    const Key key = derived_key(*secret, "etcd member");
    const config::Path folder = file.secrets_folder();
    const TlsFiles files{folder / "etcd-ca.crt", folder / "etcd.crt", folder / "etcd.key"};
    const std::map<config::Path, std::string> contents{
        {files.authority, issue(authority_name, authority, authority,
                                {{NID_basic_constraints, "critical,CA:TRUE"},
                                 {NID_key_usage, "critical,keyCertSign"}})},
        {files.certificate, issue("headroom", key, authority,
                                  {{NID_ext_key_usage, "serverAuth,clientAuth"},
                                   {NID_subject_alt_name, member_hosts(file)}})},
        {files.key, pem_of([&](BIO* out) {
             return key &&
                    PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
         })}};
    for (const auto& [path, pem] : contents) {
        if (pem.empty()) return failure("OpenSSL could not make {}", path.string());
        if (config::read_file(path) == pem) continue;
        if (auto saved = config::replace_file(path, pem, config::Readers::owner); !saved) {
            return tl::unexpected(saved.error());
        }
    }
    return files;
}

}  // namespace headroom::directory
