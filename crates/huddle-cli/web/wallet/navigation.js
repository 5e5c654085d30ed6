// Lets any dialog change the screen, without depending on the modules that draw the screens.

/** @import { Schemas } from "../common/http.js" */
/** @typedef {{status: Schemas["Status"], submission?: Schemas["SubmissionView"]}} GroupTarget */

/** @type {(target?: GroupTarget) => void} */
let listener = () => {};

/**
 * @param {typeof listener} onNavigate Gets no target for the home screen.
 * @returns {void}
 */
export function setNavigationListener(onNavigate) {
  listener = onNavigate;
}

/**
 * @param {Schemas["Status"]} status
 * @param {Schemas["SubmissionView"]} [submission] The submission whose outcome the screen leads with.
 * @returns {void}
 */
export function showGroup(status, submission) {
  listener({ status, submission });
}

/** @returns {void} */
export function showHome() {
  listener();
}
