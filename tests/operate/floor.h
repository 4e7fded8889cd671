// A live cluster of the sample firm, with two embedded gateways and an operator.
#pragma once

#include <gmock/gmock.h>

#include "cluster/local_cluster.h"
#include "headroom/gateway.h"
#include "operate/request.h"
#include "support/results.h"
#include "support/temporary_folder.h"
#include "venue/control.h"

namespace headroom::operate {

using support::error_of;
using support::eventually;
using support::must;
using testing::HasSubstr;
using testing::Not;

struct Ticket {
    std::string account = "A001";
    std::string symbol = "ACME";
    Quantity quantity = 10;
    double price = 90;
    std::uint64_t venue_data = 0;  // It rests.
    std::uint32_t gateway = 0;
    Side side = Side::buy;
    bool closes = false;
    Handling handling;
    std::optional<InstrumentId> instrument;  // In place of the symbol's.
    Duration patience = 30s;
    std::optional<AccountId> account_id;  // In place of the name's.
};

struct Ran {
    int exit_code = 0;
    std::string output;
};

class Floor : public testing::Test {
protected:
    explicit Floor(std::uint32_t ledgers = 3, std::uint32_t archivers = 1,
                   const std::function<void(config::ClusterFile&)>& adjust = {});

    // Kills every process and starts them again.
    void restart();
    // The first answer that is no refusal. On a busy machine a gateway may well refuse for a while.
    Answer send(const Ticket& ticket);
    std::string_view reason(const Ticket& ticket) { return name_of(send(ticket).reason); }
    void wait_until_saved(const Answer& answer);

    // Fails unless it comes into force.
    void act(const std::string& action, std::map<std::string, std::string> fields = {});
    Ran run(const std::string& arguments);
    AccountDetail account(const std::string& name) {
        return must(account_named(*session_, name, 30s));
    }
    // Summed over the exchanges.
    venue::ExchangeView exchanges(const venue::ExchangeControl& control = {});
    bool open_orders_become(std::uint64_t count);
    config::Path write(const std::string& name, std::string_view contents);

    struct Entrance : Listener {
        void on_acknowledged(std::uint64_t serial) override { saved = serial; }
        void on_report(const Report& report) override {
            if (report.kind == ReportKind::rejected) ++rejections;
        }
        std::unique_ptr<Gateway> gateway;
        Connection connection;
        std::uint64_t saved = 0;
        Quantity rejections = 0;
    };

    support::TemporaryFolder folder_;
    std::unique_ptr<cluster::LocalCluster> cluster_;
    std::optional<Session> session_;
    std::array<Entrance, 2> entrances_;
    OrderId last_id_;

private:
    void start();
};

}  // namespace headroom::operate
