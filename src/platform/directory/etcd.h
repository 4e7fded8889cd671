// A blocking client for etcd's JSON interface. Keep it off any thread that trades.
//
// A write to a closed TLS connection raises SIGPIPE, so the calling thread must block or ignore it.
// A failed write may still have taken effect.
#pragma once

#include "directory/certificates.h"

namespace headroom::directory {

struct KeyValues {
    std::int64_t revision = 0;  // Of the whole store.
    std::map<std::string, std::string> values;
};

struct EtcdMember {
    std::string id;
    std::string peer_url;
};

class Etcd {
public:
    // Each call goes to one of `members`. After a failure, the next call goes to the next one.
    static std::unique_ptr<Etcd> open(const TlsFiles& tls,
                                      const std::vector<runtime::Address>& members);
    virtual ~Etcd() = default;

    // Reads succeed only through a member that is part of a quorum.
    virtual Result<KeyValues> get(const std::string& key) = 0;
    virtual Result<KeyValues> get_all(const std::string& prefix) = 0;
    virtual Result<> put(const std::string& key, const std::string& value) = 0;

    // Takes another client's request as it came, and gives the reply likewise. It fails unless that
    // reads, or writes `own_key`.
    virtual Result<std::string> pass_on(const std::string& method, const std::string& request,
                                        const std::string& own_key) = 0;

    virtual Result<std::vector<EtcdMember>> members() = 0;
    virtual Result<> remove_member(const std::string& id) = 0;
    // Returns all members, the new one among them.
    virtual Result<std::vector<EtcdMember>> add_member(const std::string& peer_url) = 0;
};

// True if the member answers, and has a quorum behind it.
bool has_quorum(const TlsFiles& tls, const runtime::Address& member);

}  // namespace headroom::directory
