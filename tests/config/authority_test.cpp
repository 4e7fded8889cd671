#include "config/serving.h"

#include <gtest/gtest.h>
#include <openssl/pem.h>

#include "config/files.h"
#include "config/secrets.h"
#include "config/x509.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::config {
namespace {

using support::must;

class Authority : public testing::Test {
protected:
    Authority() {
        file.data_folder = folder / "data";
        file.host = "192.0.2.1";
        must(create_secret(file.secret_path()));
    }

    // Whether a client that trusts authority.crt accepts what the holder of the secret signs.
    bool vouches_for(const std::string& names) {
        const runtime::Secret secret = must(read_secret(file.secret_path()));
        const std::string id = hex_of(Bytes(derive_key(secret, "authority's name")).first(8));
        const std::string pem = issue_certificate(
            p256_holder("site", runtime::Secret{1}),
            p256_holder("Headroom cluster " + id, derive_key(secret, "authority for clients")),
            {.extensions = {{NID_subject_alt_name, names}}});
        BIO* text = BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()));
        X509* site = PEM_read_bio_X509(text, nullptr, nullptr, nullptr);
        X509_STORE* trusted = X509_STORE_new();
        X509_STORE_CTX* check = X509_STORE_CTX_new();
        const bool accepted = X509_STORE_load_file(trusted, authority_path(file).c_str()) == 1 &&
                              X509_STORE_CTX_init(check, trusted, site, nullptr) == 1 &&
                              X509_verify_cert(check) == 1;
        X509_STORE_CTX_free(check);
        X509_STORE_free(trusted);
        X509_free(site);
        BIO_free(text);
        return accepted;
    }

    support::TemporaryFolder folder;
    ClusterFile file;
};

TEST_F(Authority, VouchesOnlyForTheClustersHosts) {
    must(prepare_authority(file));
    EXPECT_TRUE(vouches_for("IP:192.0.2.1"));
    for (const char* other :
         {"IP:192.0.2.2", "IP:2001:db8::1", "DNS:example.com", "DNS:localhost"}) {
        EXPECT_FALSE(vouches_for(other)) << other;
    }
}

TEST_F(Authority, IsWrittenAgainOnlyWhenAHostIsAdded) {
    must(prepare_authority(file));
    const std::string first = must(read_file(authority_path(file)));
    must(prepare_authority(file));
    EXPECT_EQ(must(read_file(authority_path(file))), first);

    file.placements["gateway:1"].host = "localhost";
    must(prepare_authority(file));
    EXPECT_TRUE(vouches_for("DNS:localhost,IP:127.0.0.1"));
    EXPECT_TRUE(vouches_for("IP:192.0.2.1"));
}

}  // namespace
}  // namespace headroom::config
