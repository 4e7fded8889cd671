// Makes certificates with OpenSSL.
#pragma once

#include <openssl/obj_mac.h>
#include <openssl/types.h>

#include <memory>
#include <vector>

#include "runtime/loop.h"

namespace headroom::config {

struct KeyHolder {
    std::string name;
    std::shared_ptr<EVP_PKEY> key;  // Null if OpenSSL failed.
};
// The same seed gives the same key. Ed25519 also signs without randomness; browsers need P-256.
KeyHolder ed25519_holder(std::string name, const runtime::Secret& seed);
KeyHolder p256_holder(std::string name, const runtime::Secret& seed);

struct CertificateTerms {
    std::uint64_t serial = 1;
    std::int64_t from_s = 0;                              // Unix times.
    std::int64_t until_s = 253'402'300'799;               // The end of 9999, which means never.
    std::vector<std::pair<int, std::string>> extensions;  // As in OpenSSL's configuration.
};

// These give PEM text, which is empty if OpenSSL fails.
std::string issue_certificate(const KeyHolder& subject, const KeyHolder& issuer,
                              const CertificateTerms& terms);
std::string private_key_of(const KeyHolder& holder);

bool is_signed_by(const std::string& certificate, const KeyHolder& issuer);
// Whether the certificate has this extension, with just this value.
bool has_extension(const std::string& certificate, int id, const std::string& value);
// "IP:10.0.0.5" or "DNS:edge-0", for NID_subject_alt_name.
std::string alternative_name(const std::string& host);

}  // namespace headroom::config
