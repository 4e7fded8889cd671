// A real cluster whose first exchange is the adapter to a QuickFIX venue, and a client that trades.
#pragma once

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/descriptor.h"
#include "clients/live_cluster.h"
#include "config/files.h"
#include "operate/request.h"
#include "venue/control.h"
#include "venue/script.h"

namespace headroom::fix_venue {

using support::must;

// venue/main.cpp lists the commands.
class TestVenue {
public:
    TestVenue() {
        std::array<int, 2> ends{};
        socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
        socket_ = Descriptor(ends[0]);
        const Descriptor theirs(ends[1]);
        posix_spawn_file_actions_t actions;
        posix_spawn_file_actions_init(&actions);
        for (const int own : {0, 1}) posix_spawn_file_actions_adddup2(&actions, theirs.get(), own);
        std::string program = BUILD_FOLDER "/quickfix_venue";
        std::string path = file();
        std::string dictionary =
            SOURCE_FOLDER "/tests/clients/jspurefix/node_modules/jspurefix/data/FIX44.xml";
        const std::array<char*, 4> words{program.data(), path.data(), dictionary.data(), nullptr};
        posix_spawn(&pid_, words[0], &actions, nullptr, words.data(), environ);
        posix_spawn_file_actions_destroy(&actions);
    }
    ~TestVenue() {
        socket_ = {};
        waitpid(pid_, nullptr, 0);
    }

    [[nodiscard]] std::filesystem::path file() const { return folder_ / "venue.toml"; }
    void wait_until_ready() { read_line(); }
    void signal(int number) const { kill(pid_, number); }
    std::string operator()(std::string command) {
        command += '\n';
        send(socket_.get(), command.data(), command.size(), MSG_NOSIGNAL);
        return read_line();
    }

private:
    std::string read_line() {
        std::string line;
        for (char letter = 0; read(socket_.get(), &letter, 1) == 1; line += letter) {
            if (letter == '\n') return line;
        }
        throw std::runtime_error("the venue has ended");
    }

    support::TemporaryFolder folder_;
    Descriptor socket_;
    pid_t pid_ = 0;
};

class VenueTest : public testing::Test, public ClientListener {
protected:
    static constexpr AccountId first_account{0};
    static constexpr InstrumentId embr{4};

    explicit VenueTest(const std::string& command = {},
                       const Reference& reference = cluster::sample_reference(6),
                       bool has_standby = false, config::ClusterFile file = {})
        : live(cluster_file(std::move(file), command, reference, has_standby), reference) {
        EXPECT_TRUE(client.wait_until_connected(30s));
    }

    void TearDown() override {
        if (!HasFailure()) return;
        std::cerr << log();
    }

    config::ClusterFile cluster_file(config::ClusterFile file, const std::string& command,
                                     const Reference& reference, bool has_standby) {
        venue.wait_until_ready();
        file.settings.topology.exchanges = reference.contract(embr).exchange_number != 0 ? 2 : 1;
        file.placements["exchange:0"].command = command;
        if (command.empty()) file.placements["exchange:0"].venue_file = venue.file();
        if (!has_standby) return file;
        file.placements["standby:0"];
        return file;
    }

    void add_to_both_sessions(const std::string& keys) {
        std::string text = must(config::read_file(venue.file()));
        for (const std::string_view table : {"[orders]\n", "[drop_copy]\n"}) {
            text.insert(text.find(table) + table.size(), keys);
        }
        must(config::replace_file(venue.file(), text, config::Readers::owner));
    }
    void restart_adapter(const std::string& keys = {}) {
        must(live.nodes->kill("exchange:0"));
        add_to_both_sessions(keys);
        must(live.nodes->start("exchange:0"));
    }

    // Whether `headroom venue` succeeds.
    int exit_code_of(const std::string& words) {
        const std::string line = fmt::format("'{}/headroom' {} --cluster '{}' >/dev/null 2>&1",
                                             BUILD_FOLDER, words, live.nodes->file().path.string());
        const int status = std::system(line.c_str());
        return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
    }
    bool command(const std::string& words) { return exit_code_of("venue " + words) == 0; }

    std::string log() { return must(config::read_file(live.nodes->file().log_file("exchange:0"))); }

    bool wait(const std::function<bool()>& done) {
        return support::eventually([&] { return client.poll(2ms), done(); });
    }
    bool venue_says(const std::string& command, const std::string& answer) {
        return wait([&] { return venue(command) == answer; });
    }

    static Order buy(Quantity quantity, std::uint64_t script = 0) {
        return {.account = first_account,
                .instrument = embr,
                .quantity = quantity,
                .price = price_near(57),
                .venue_data = script};
    }

    // Sends it again for as long as it is refused.
    Token approved(const Order& order) {
        std::optional<OrderId> id;
        Reason last = Reason::gateway_down;
        const bool is_approved = wait([&] {
            const auto answer = id ? answers.find(*id) : answers.end();
            if (answer != answers.end()) last = answer->second.reason;
            if (answer != answers.end() && answer->second.verdict == Verdict::approve) return true;
            if (!id || answer != answers.end()) id = client.submit(order, 500ms);
            return false;
        });
        if (!is_approved) throw std::runtime_error(fmt::format("no approval: {}", name_of(last)));
        return answers[*id].token;
    }

    // Also if the adapter rejects it, as it does while the machine is too busy.
    Token placed(const Order& order) {
        for (;;) {
            const std::string before = venue("last");
            const Token token = approved(order);
            const auto is_refused = [&] {
                return story(token) == "rejected" || story(token) == "amend_rejected";
            };
            if (!wait([&] { return is_refused() || venue("last") != before; })) {
                throw std::runtime_error("the venue never got it");
            }
            if (venue("last") != before) return token;
        }
    }

    const std::string& story(const Token& token) { return stories[token]; }
    void expect_story(const Token& token, const std::string& expected) {
        wait([&] { return story(token).size() >= expected.size(); });
        EXPECT_EQ(story(token), expected);
    }

    // What the ledgers have booked since the opening, as the venue would write it.
    std::string booked() {
        std::map<std::string, Quantity> net;
        must(session.refresh(30s));
        const Reference names = *session.reference();
        const auto add = [&](const Account& account, const auto& positions, int sign) {
            for (const Position& each : positions) {
                net[account.name + "," + names.instrument(each.instrument).symbol] +=
                    sign * each.quantity;
            }
        };
        for (std::uint32_t id = 0; id < names.accounts().size(); ++id) {
            const Account& account = names.accounts()[id];
            const auto shard = session.file().settings.topology.shard_of(AccountId{id});
            add(account, must(session.details(shard, {AccountId{id}}, 30s)).at(0).positions, 1);
            add(account, account.positions, -1);
        }
        std::string text;
        for (const auto& [name, quantity] : net) {
            if (quantity != 0) text += fmt::format("{},{};", name, quantity);
        }
        return text;
    }

    venue::ExchangeView view() {
        return live.nodes->client()
            .ask<venue::ExchangeView>({{Role::exchange, 0}}, venue::ExchangeControl{}, 30s)
            .value()
            .message;
    }

    // Once nothing is on its way, so that a fill that came twice would show.
    void expect_agreement() {
        const Token last = placed(buy(1));
        ASSERT_TRUE(client.cancel(last));
        expect_story(last, "cancelled");
        EXPECT_TRUE(venue_says("playing", "0"));
        EXPECT_TRUE(wait([&] {
            const venue::ExchangeView now = view();
            return now.drop_backlog == 0 && std::to_string(now.open_orders) == venue("open") &&
                   booked() == venue("positions");
        }));
        EXPECT_EQ(booked(), venue("positions"));
        EXPECT_EQ(venue("faults"), "0");
    }

    void on_answer(const Order& order, const Answer& answer) override {
        answers[order.id] = answer;
    }
    void on_report(const Report& report) override {
        constexpr std::array kinds{"fill",           "cancelled",      "rejected",
                                   "amended",        "amend_rejected", "cancel_rejected",
                                   "mass_cancelled", "busted",         "corrected"};
        std::string& told = stories[report.token];
        told += fmt::format("{}{}", told.empty() ? "" : " ", kinds.at(raw(report.kind)));
        if (report.is_trade()) told += std::to_string(report.quantity);
    }

    TestVenue venue;
    frontend::LiveCluster live;
    operate::Session session = must(operate::Session::open(live.nodes->file()));
    Client client{live.options, *this};
    std::map<OrderId, Answer> answers;
    std::map<Token, std::string> stories;
};

}  // namespace headroom::fix_venue
