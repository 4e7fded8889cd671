#include "adapter/durable_exchange.h"

#include <random>

#include "adapter/books_file.h"
#include "base/or_throw.h"
#include "broker/outgate.h"
#include "config/files.h"

namespace headroom::adapter {
namespace {

constexpr std::size_t input_bytes_max = 32 << 20;

struct InputHeader {
    Instant now;
    NodeId from;
    std::uint32_t size = 0;
    MessageType type = 0;
    std::uint16_t is_tick = 0;
};

// By name, so that a later release may have others.
using NamedSettings = std::vector<std::pair<std::string, Buffer>>;

template <class Visitor>
void visit_changeable(Settings& settings, Visitor&& visit) {
    visit("gateways", settings.topology.gateways);
    visit("price_relays", settings.topology.price_relays);
    visit_settings(settings, visit);
}

Buffer encode_settings(Settings settings) {
    NamedSettings named;
    visit_changeable(settings, [&](std::string_view key, const auto& field) {
        named.emplace_back(key, wire::encode(field));
    });
    return wire::encode(named);
}

Settings overlay(Settings settings, Bytes stored) {
    const NamedSettings named = wire::decode<NamedSettings>(stored).value_or(NamedSettings{});
    visit_changeable(settings, [&]<class Field>(std::string_view key, Field& field) {
        for (const auto& [name, value] : named) {
            if (name == key) field = wire::decode<Field>(value).value_or(field);
        }
    });
    return settings;
}

class LoggedExchange final : public DurableExchange, private Host {
public:
    LoggedExchange(Host& host, const Settings& settings, std::filesystem::path path,
                   Factory factory)
        : host_(host), settings_(settings), path_(std::move(path)), factory_(std::move(factory)) {}

    Result<> recover(Instant now) {
        const auto is_present = config::is_present(path_);
        if (!is_present) return tl::unexpected(is_present.error());
        if (!*is_present) return begin(now, factory_(*this, settings_)->save(now));
        return read().and_then([&](Replayed books) { return begin(now, std::move(books.saved)); });
    }

    Result<Replayed> read() {
        const auto contents = BooksFile::read(path_);
        if (!contents) return tl::unexpected(contents.error());
        if (!*contents) return failure("{} is gone", path_.string());
        const Checkpoint& start = (*contents)->checkpoint;
        return load(start).map([&] {
            return Replayed{exchange_->save(replay(start.taken, (*contents)->inputs)),
                            exchange_->logins()};
        });
    }

    Result<> checkpoint(Instant now) override { return begin(now, exchange_->save(now)); }

    void sync() {
        write_inputs();
        if (std::exchange(is_synced_, true)) return;
        or_throw(file_.sync());
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        wire::put(unwritten_, InputHeader{now, from, static_cast<std::uint32_t>(frame.body.size()),
                                          frame.type});
        wire::put_bytes(unwritten_, frame.body.data(), frame.body.size());
        must_sync_ = must_sync_ || !broker::is_routine(from, frame);
        exchange_->on_message(now, from, frame);
        host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
            if (confirm.saved <= exchange_->drop_copy_end(confirm.shard)) return;
            throw std::runtime_error(fmt::format(
                "{} is new or out of date: shard {} would take its next fills for repeats; put the "
                "node's latest disk back, or restore the whole cluster",
                path_.string(), confirm.shard));
        });
    }

    Instant on_tick(Instant now) override {
        // A checkpoint stops the exchange, and gains nothing while its inputs are still open
        // orders.
        const std::size_t books_bytes =
            std::max(file_.checkpoint_bytes(), exchange_->saved_bytes_min());
        if (file_.input_bytes() > std::max(input_bytes_max, 2 * books_bytes)) {
            or_throw(checkpoint(now));
        }
        wire::put(unwritten_, InputHeader{.now = now, .is_tick = 1});
        const Instant next = exchange_->on_tick(now);
        std::exchange(must_sync_, false) ? sync() : write_inputs();
        for (const auto& [to, type, body] : std::exchange(frames_, {})) {
            host_.send_frame(to, {type, body});
        }
        return next;
    }

private:
    struct HeldFrame {
        NodeId to;
        MessageType type = 0;
        Buffer body;
    };

    // The live exchange restarts from the checkpoint too, or its unsaved details would make it
    // differ from a replay.
    Result<> begin(Instant now, Buffer books) {
        const Checkpoint start{now, host_.random(), std::move(books), encode_settings(settings_)};
        auto file = BooksFile::begin(path_, start);
        if (!file) return tl::unexpected(file.error());
        file_ = std::move(*file);
        unwritten_.clear();
        return load(start);
    }

    Result<> load(const Checkpoint& start) {
        random_.seed(start.seed);
        exchange_ = factory_(*this, overlay(settings_, start.settings));
        return exchange_->restore(start.taken, start.books)
            .map_error([&](const std::string& error) {
                return fmt::format("{}: {}", path_.string(), error);
            });
    }

    // Returns the time of the last whole input.
    Instant replay(Instant last, Bytes rest) {
        replaying_ = true;
        InputHeader input;
        while (wire::take(rest, input) && input.now != Instant{} && input.size <= rest.size()) {
            if (input.is_tick) {
                exchange_->on_tick(input.now);
            } else {
                exchange_->on_message(input.now, input.from, {input.type, rest.first(input.size)});
            }
            rest = rest.subspan(input.size);
            last = input.now;
        }
        replaying_ = false;
        return last;
    }

    void write_inputs() {
        if (unwritten_.empty()) return;
        or_throw(file_.append(unwritten_));
        unwritten_.clear();
        is_synced_ = false;
    }

    void send_frame(NodeId to, Frame frame) override {
        if (replaying_) return;
        must_sync_ = must_sync_ || broker::is_news(frame);
        frames_.push_back({to, frame.type, {frame.body.begin(), frame.body.end()}});
    }
    void reject_frame() override {
        if (!replaying_) host_.reject_frame();
    }
    void log(Severity severity, std::string_view text) override {
        if (!replaying_) host_.log(severity, text);
    }
    void trace(const Trace& event) override {
        if (!replaying_) host_.trace(event);
    }
    std::uint64_t random() override { return random_(); }
    std::int64_t wall_ns() override { return host_.wall_ns(); }

    Host& host_;
    Settings settings_;
    std::filesystem::path path_;
    Factory factory_;
    std::unique_ptr<venue::Exchange> exchange_;
    std::mt19937_64 random_;
    BooksFile file_;
    Buffer unwritten_;
    std::vector<HeldFrame> frames_;
    bool must_sync_ = false;
    bool is_synced_ = true;
    bool replaying_ = false;
};

}  // namespace

Result<std::unique_ptr<DurableExchange>> DurableExchange::open(Host& host, Instant now,
                                                               const Settings& settings,
                                                               const std::filesystem::path& path,
                                                               Factory factory) {
    auto exchange = std::make_unique<LoggedExchange>(host, settings, path, std::move(factory));
    if (auto recovered = exchange->recover(now); !recovered)
        return tl::unexpected(recovered.error());
    return exchange;
}

Result<DurableExchange::Replayed> DurableExchange::read(Host& host, const Settings& settings,
                                                        const std::filesystem::path& path,
                                                        Factory factory) {
    return LoggedExchange(host, settings, path, std::move(factory)).read();
}

}  // namespace headroom::adapter
