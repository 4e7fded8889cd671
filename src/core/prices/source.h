// One life of the node feed:0, whether it plays simulated prices or a firm's own.
#pragma once

#include "prices/publisher.h"
#include "prices/survey.h"

namespace headroom::prices {

struct Source {
    Source(Host& host, Duration price_age_max)
        : host(host), tape(host.random() | 1), survey(tape, price_age_max), publisher(host, tape) {}
    Source(const Source&) = delete;
    Source& operator=(const Source&) = delete;

    // False if the frame is not Scales.
    bool on_scales(Frame frame) {
        return host.dispatch<Scales>(frame, [this](const Scales& scales) {
            if (!survey.learn(scales)) host.reject_frame();
        });
    }

    Host& host;
    Tape tape;
    Survey survey;  // Ticks go onto the tape through it.
    Publisher publisher;
};

}  // namespace headroom::prices
