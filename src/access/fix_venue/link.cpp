#include "fix_venue/link.h"

#include "fix/tags.h"
#include "fix_venue/session.h"
#include "fix_venue/translate.h"
#include "runtime/clock.h"

namespace headroom::fix_venue {
namespace {

using adapter::Level;
using adapter::News;
using adapter::State;
namespace tag = fix::tag;

// The bookmark.
struct Places {
    Place orders;
    Place drop_copy;
};

Places places_in(const std::string& bookmark) {
    if (bookmark.empty()) return {};
    const auto places = wire::decode<Places>(
        {reinterpret_cast<const std::uint8_t*>(bookmark.data()), bookmark.size()});
    if (!places) throw std::runtime_error("the node's books belong to another kind of adapter");
    return *places;
}

std::string text_of(const fix::Incoming& message) {
    std::string text;
    for (const fix::Field& field : message.fields) {
        text += fmt::format("{}={}|", field.tag, field.value);
    }
    return text;
}

class FixLink final : public adapter::Link, private Session::Listener {
public:
    FixLink(adapter::Adapter& adapter, const VenueFile& file, Places places)
        : adapter_(adapter),
          price_step_(file.price_step),
          orders_(adapter, file.orders, places.orders, *this),
          drop_copy_(adapter, file.drop_copy, places.drop_copy, *this) {}

    void send(const adapter::Request& request) override {
        orders_.send(message_for(request, price_step_, runtime::wall_ns() / 1000),
                     request.ask <= adapter::Ask::amend);
        tell_state();
    }

    void poll() override {
        orders_.poll();
        drop_copy_.poll();
        if (orders_.take_suspicion()) adapter_.suspect_loss();
        mark_places();
        tell_state();
    }

    void close() {
        orders_.close();
        drop_copy_.close();
        save_places();
    }

private:
    // Without the drop copy, a position could change unseen.
    void tell_state() {
        State state = orders_.is_in_step() ? State::cancels_only : State::down;
        if (orders_.is_prompt() && drop_copy_.is_in_step()) state = State::up;
        adapter_.set_state(state);
    }

    void mark_places() {
        const Buffer bytes = wire::encode(Places{orders_.place(), drop_copy_.place()});
        adapter_.set_bookmark({bytes.begin(), bytes.end()});
    }

    void save_places() override {
        mark_places();
        adapter_.save();
    }

    // Trades count from whichever session has them first. An order's state is taken from one only,
    // so that an old one can't follow a newer.
    void on_message(const Session& from, const fix::Incoming& message) override {
        const std::string& type = message.field(tag::msg_type);
        const bool is_refusal =
            type == "9" || (type == "8" && message.field(tag::exec_type) == "8");
        if (is_refusal && &from == &orders_) note_refusal(message);
        if (type != "8" && type != "9") {
            const Level level =
                type == "3" || type == "j" || type == "AE" ? Level::alert : Level::info;
            return adapter_.log(level,
                                fmt::format("{}: not acted on: {}", from.name(), text_of(message)));
        }
        const auto events = events_in(message);
        if (!events) {
            return adapter_.log(Level::alert,
                                fmt::format("{}: a trade is not booked, as {}: {}", from.name(),
                                            events.error(), text_of(message)));
        }
        for (const adapter::Event& event : *events) {
            if (&from == &orders_ || event.news >= News::fill) adapter_.report(event);
        }
    }

    // Reports to gateways have no room for the venue's reason.
    void note_refusal(const fix::Incoming& message) {
        if (runtime::now() < quiet_until_) return;
        quiet_until_ = runtime::now() + 100ms;
        adapter_.log(Level::warning,
                     fmt::format("the venue refused {}: {}", message.field(tag::cl_ord_id),
                                 message.field(tag::text)));
    }

    adapter::Adapter& adapter_;
    Price price_step_;
    Session orders_;
    Session drop_copy_;
    Instant quiet_until_;
};

}  // namespace

void run_link(adapter::Adapter& adapter, const VenueFile& file) {
    FixLink link(adapter, file, places_in(adapter.bookmark()));
    adapter.run(link);
    link.close();
}

}  // namespace headroom::fix_venue
