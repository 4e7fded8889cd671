#include "node/etcd_member.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>

#include "cluster/child.h"
#include "directory/etcd.h"
#include "directory/hatch.h"
#include "runtime/log.h"
#include "runtime/socket.h"
#include "runtime/stop_signals.h"

namespace headroom::node {
namespace {

// A member that has had no quorum for so many checks gives up its store. Otherwise the last one
// standing would keep the others from founding a new one.
constexpr int failed_checks_max = 5;
constexpr Duration check_period = 1s;
// Members can upset each other for a while. One that ends so often with no other about never runs.
constexpr int lone_crashes_max = 3;

// etcd takes options from its environment, and exits if one of them is on its command line too. It
// would also call its peers through a proxy. Only its leave to run on this processor is kept.
void clear_etcd_environment() {
    std::vector<std::string> names;
    for (char** entry = environ; *entry != nullptr; ++entry) {
        names.emplace_back(*entry, std::strcspn(*entry, "="));
    }
    for (const std::string& name : names) {
        const bool is_option = name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH";
        if (is_option || boost::iends_with(name, "_proxy")) unsetenv(name.c_str());
    }
}

std::string url_of(const runtime::Address& address) { return "https://" + address.text(); }

class Supervisor {
public:
    Supervisor(const config::ClusterFile& file, std::uint32_t index, directory::TlsFiles tls)
        : file_(file),
          index_(index),
          name_(config::etcd_name(index)),
          tls_(std::move(tls)),
          log_(name_) {}

    Result<> run() {
        if (tls_.is_gateways)
            return failure(
                "a gateway's key can't run etcd: copy the key from `headroom key issue viewer` "
                "here");
        const auto hatch = directory::Hatch::open(file_, index_, tls_);
        if (!hatch)
            log_.write(Severity::warning,
                       "gateways with their own keys can't reach this member: " + hatch.error());
        do {
            const auto membership = take_membership();
            if (!membership) {
                log_.write(Severity::warning, membership.error());
                continue;
            }
            std::filesystem::remove_all(file_.disk_folder(name_));
            auto etcd =
                cluster::Child::start({.command = command(*membership), .own_group = false});
            if (!etcd) {
                return failure("{}; install etcd-server, or set topology.etcd_members = 0",
                               etcd.error());
            }
            watch(*etcd);
            lone_crashes_ = etcd->ending() && is_alone() ? lone_crashes_ + 1 : 0;
            if (lone_crashes_ == lone_crashes_max) return failure("etcd keeps ending by itself");
        } while (rest(check_period / 4));
        return {};
    }

private:
    struct Membership {
        bool joins = false;
        std::vector<std::string> peer_urls;
    };

    // False if it is time to stop.
    [[nodiscard]] bool rest(Duration duration) const {
        pollfd signalled{signals_.get(), POLLIN, 0};
        return poll(&signalled, 1, static_cast<int>(duration / 1ms)) <= 0;
    }

    [[nodiscard]] bool is_alone() const {
        for (std::uint32_t member = 0; member < file_.etcd_members; ++member) {
            if (member != index_ && runtime::is_listening(file_.etcd_peer_address(member)))
                return false;
        }
        return true;
    }

    Result<Membership> take_membership() const {
        Membership founding;
        for (std::uint32_t member = 0; member < file_.etcd_members; ++member) {
            const runtime::Address address = file_.etcd_client_address(member);
            if (member != index_ && directory::has_quorum(tls_, address)) return rejoin(address);
            founding.peer_urls.push_back(url_of(file_.etcd_peer_address(member)));
        }
        log_.write(Severity::info, "no other member has a quorum: founding an empty directory");
        return founding;
    }

    // Any member that the file no longer names is removed too, as after a move to another host.
    Result<Membership> rejoin(const runtime::Address& through) const {
        const auto etcd = directory::Etcd::open(tls_, {through});
        const auto members = etcd->members();
        if (!members) return tl::unexpected(members.error());
        for (const directory::EtcdMember& member : *members) {
            const auto index = index_of(member.peer_url);
            if (index && index != index_) continue;
            if (auto removed = etcd->remove_member(member.id); !removed)
                return tl::unexpected(removed.error());
        }
        return etcd->add_member(url_of(file_.etcd_peer_address(index_))).map([&](const auto& all) {
            log_.write(Severity::info, "joining as a new member, through " + through.text());
            Membership membership{.joins = true};
            for (const directory::EtcdMember& member : all)
                membership.peer_urls.push_back(member.peer_url);
            return membership;
        });
    }

    [[nodiscard]] std::optional<std::uint32_t> index_of(const std::string& peer_url) const {
        for (std::uint32_t member = 0; member < file_.etcd_members; ++member) {
            if (url_of(file_.etcd_peer_address(member)) == peer_url) return member;
        }
        return std::nullopt;
    }

    void watch(cluster::Child& etcd) {
        for (int failed = 0; rest(check_period);) {
            if (const auto ending = etcd.ending()) {
                return log_.write(Severity::warning, "etcd " + *ending);
            }
            failed =
                directory::has_quorum(tls_, file_.etcd_client_address(index_)) ? 0 : failed + 1;
            if (failed == 0) lone_crashes_ = 0;
            if (failed == failed_checks_max) {
                return log_.write(Severity::warning, "there is no quorum: starting afresh");
            }
        }
    }

    [[nodiscard]] std::vector<std::string> command(const Membership& membership) const;

    const config::ClusterFile& file_;
    std::uint32_t index_;
    std::string name_;
    directory::TlsFiles tls_;
    runtime::Log log_;
    int lone_crashes_ = 0;
    Descriptor signals_ = runtime::catch_stop_signals();
};

// etcd binds only to numbers, not to names.
std::string listen_url(const runtime::Address& address) {
    return url_of({runtime::numeric_host(address), address.port});
}

std::vector<std::string> Supervisor::command(const Membership& membership) const {
    std::vector<std::string> members;
    members.reserve(membership.peer_urls.size());
    for (const std::string& url : membership.peer_urls) {
        members.push_back(fmt::format("etcd-{}={}", index_of(url).value_or(UINT32_MAX), url));
    }
    const runtime::Address client = file_.etcd_client_address(index_);
    const runtime::Address peer = file_.etcd_peer_address(index_);
    std::vector<std::string> words{
        "etcd", fmt::format("--name=etcd-{}", index_),
        "--data-dir=" + file_.disk_folder(name_).string(),
        "--listen-client-urls=" + listen_url(client), "--advertise-client-urls=" + url_of(client),
        "--listen-peer-urls=" + listen_url(peer), "--initial-advertise-peer-urls=" + url_of(peer),
        fmt::format("--initial-cluster={}", fmt::join(members, ",")),
        fmt::format("--initial-cluster-state={}", membership.joins ? "existing" : "new"),
        // The strict check would refuse a member's return for five seconds after any other's.
        "--strict-reconfig-check=false",
        // The certificate proves membership. The address that a peer dials from proves nothing.
        "--experimental-peer-skip-client-san-verification", "--pre-vote",
        "--auto-compaction-retention=1h", "--logger=zap", "--log-level=error"};
    for (const std::string side : {"--", "--peer-"}) {
        words.push_back(side + "client-cert-auth");
        words.push_back(side + "trusted-ca-file=" + tls_.authority.string());
        words.push_back(side + "cert-file=" + tls_.certificate.string());
        words.push_back(side + "key-file=" + tls_.key.string());
    }
    return words;
}

}  // namespace

Result<> run_etcd_member(const config::ClusterFile& file, std::uint32_t index) {
    std::signal(SIGPIPE, SIG_IGN);
    clear_etcd_environment();
    // With a thread for every core, etcd's idle runtime would disturb them all.
    setenv("GOMAXPROCS", "2", 0);
    return directory::prepare_members_tls(file).and_then(
        [&](const directory::TlsFiles& tls) { return Supervisor(file, index, tls).run(); });
}

}  // namespace headroom::node
